// Package clusterstatus asks every node of a cluster for its state and merges the
// responses into the reports of `parakv status`, `parakv inspect` and the status
// page. It changes nothing in the cluster, and any goroutine may call it.
package clusterstatus
