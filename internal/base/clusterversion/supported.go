//go:build !nextversion

package clusterversion

// maxSupported is the highest version that a server built from this source accepts.
const maxSupported = Latest
