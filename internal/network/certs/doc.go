// Package certs owns certificates: their roles, their files, their creation, and
// the TLS configurations that verify them.
//
// An identity is a directory with ca.crt, tls.crt and tls.key. Any goroutine may
// call any function.
package certs
