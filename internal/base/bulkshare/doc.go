// Package bulkshare bounds the share of an event loop's time that bulk work takes from commits.
//
// Bulk work runs as short tasks, after the loop has sent the messages of its batch. While commits
// run on the loop or its peers, each task is followed by a pause in proportion to its cost. Without
// commits there is no pause, so a backup or an export of an idle cluster runs at full speed.
// A task may start a job, which reads the store off the loop. Each class runs few jobs at a time.
//
// Only the goroutine of the loop may call a Scheduler. journal/backup/bulk-work-yields.md has the measurements.
package bulkshare
