// Package localcluster runs a cluster as one process per node on loopback, and
// kills, pauses, wipes and partitions those nodes.
//
// Everything about a cluster is in its directory, so any process can open and
// control it:
//
//	cluster.json         options, pauses and injected faults
//	cluster.lock         serializes changes to the cluster
//	tls/                 the CA and one identity per role, with Options.TLS
//	node-N/data          the node's data directory
//	node-N/node.log      its standard output and standard error
//	node-N/process.lock  its PID; locked for as long as the process exists
//
// The methods of a Cluster other than AddNodes are safe for concurrent use.
package localcluster
