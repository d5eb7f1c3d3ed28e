// Package control has the background tasks of a node's control loop:
//
//   - DirectoryCache stores, spreads and changes the directory.
//   - Placer admits nodes, replaces lost replicas and runs placement.
//   - Checkpointer truncates the shared log, Collector starts garbage collection, and
//     OrphanSweeper deletes the rows of no replica.
//   - DiskMonitor and StatisticsCollector measure the disk and the ranges.
//
// A task reaches its node only through Loop and its own configuration. The control loop
// calls every method, unless the method says that any goroutine may.
package control
