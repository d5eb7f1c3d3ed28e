package clusterversion

import (
	"errors"
	"fmt"
)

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

// GetSupported returns the versions that this binary can run at.
func GetSupported() Range { return Range{Min: Earliest, Max: maxSupported} }

// ErrUnsupported reports a binary that cannot run at its cluster's version.
var ErrUnsupported = errors.New("unsupported cluster version")

// CheckActive returns an error that names the remedy, unless a binary with the range r can run at active.
func (r Range) CheckActive(active Version) error {
	switch {
	case active > r.Max:
		return fmt.Errorf("%w: active_version=%d is above supported_versions=%v; run the release of the other nodes", ErrUnsupported, active, r)
	case active < r.Min:
		return fmt.Errorf("%w: active_version=%d is below supported_versions=%v; first finalize the upgrade to the previous release", ErrUnsupported, active, r)
	}
	return nil
}
