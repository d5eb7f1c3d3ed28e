// Package congestion predicts from recent commits whether a new transaction would
// get its result well before its deadline. Nodes and the Go client reject one that
// would not, because a commit that is still queued at its deadline is ambiguous.
// Any goroutine may call it.
package congestion
