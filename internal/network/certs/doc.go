// Package certs owns certificates: their roles, their files, their creation and revocation, and
// the TLS configurations that verify them.
//
// An identity is a directory with ca.crt, tls.crt, tls.key and an optional ca.crl. Any goroutine may
// call any function.
package certs
