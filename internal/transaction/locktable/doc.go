// Package locktable owns a leaseholder's locks, both proposed and replicated,
// and the requests that wait for them. A Table belongs to one event loop.
package locktable
