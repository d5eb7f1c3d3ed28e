package clusterversion

import "fmt"

// Version identifies one set of peer messages, log entries and stored formats.
type Version uint8

// Initial is the version of all data that was stored without one.
const Initial Version = 1

// Gate is a change of a format or a behavior. Its value is the first Version that has the change.
type Gate Version

// HasGate reports whether v has the change.
func (v Version) HasGate(gate Gate) bool { return v >= Version(gate) }

// Range is the versions from Min to Max, both included.
type Range struct{ Min, Max Version }

// Contains reports whether version is in r.
func (r Range) Contains(version Version) bool { return r.Min <= version && version <= r.Max }

// Overlaps reports whether a version is in both ranges.
func (r Range) Overlaps(other Range) bool { return max(r.Min, other.Min) <= min(r.Max, other.Max) }

func (r Range) String() string { return fmt.Sprintf("%d..%d", r.Min, r.Max) }
