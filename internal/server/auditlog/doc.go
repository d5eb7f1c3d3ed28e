// Package auditlog appends administrative actions and denials to a file of JSON lines.
//
// No line is dropped silently. An action is durable before it runs, or else it is refused. Denials wait in
// memory for the next flush, where equal ones share a line with a count, so a flood bounds neither memory
// nor the file by its own rate. A start line without a stop line before it marks a crash, which loses what waited.
//
// Any goroutine may call a Log. RecordDenial never waits for the disk, so an event loop may call it too.
package auditlog
