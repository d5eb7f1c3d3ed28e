package placement

import (
	"cmp"
	"errors"
	"fmt"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
)

// The bounds of Settings.MaxRangeBytes and Settings.CopyBytesPerSecond.
const (
	minByteSetting = 64 << 10
	maxByteSetting = 1 << 40
)

// CheckSettings returns an error for each value that is out of bounds for the cluster of current.
func CheckSettings(current *directory.Directory, changes *parakvv1.PlacementSettings) error {
	checkBytes := func(name string, value *uint64) error {
		if value != nil && (*value < minByteSetting || *value > maxByteSetting) {
			return fmt.Errorf("%s=%d must be between %d and %d", name, *value, minByteSetting, uint64(maxByteSetting))
		}
		return nil
	}
	groupCountErr := directory.CheckGroupCount(int(changes.GetFixedGroupCount()), countMembers(current))
	return errors.Join(checkBytes("max_range_bytes", changes.MaxRangeBytes), checkBytes("copy_bytes_per_second", changes.CopyBytesPerSecond), groupCountErr)
}

// UpdateSettings returns the next directory, with the fields that are present in
// changes. They must have passed CheckSettings.
func UpdateSettings(current *directory.Directory, changes *parakvv1.PlacementSettings) *directory.Directory {
	next := current.MakeSuccessor()
	settings := &next.Settings
	settings.MaxRangeBytes = *cmp.Or(changes.MaxRangeBytes, &settings.MaxRangeBytes)
	settings.FixedGroupCount = *cmp.Or(changes.FixedGroupCount, &settings.FixedGroupCount)
	settings.CopyBytesPerSecond = *cmp.Or(changes.CopyBytesPerSecond, &settings.CopyBytesPerSecond)
	settings.IsBalancingPaused = *cmp.Or(changes.Paused, &settings.IsBalancingPaused)
	return next
}

// DescribeSettings returns the settings that concern placement.
func DescribeSettings(s directory.Settings) *parakvv1.PlacementSettings {
	return &parakvv1.PlacementSettings{
		MaxRangeBytes: &s.MaxRangeBytes, FixedGroupCount: &s.FixedGroupCount, CopyBytesPerSecond: &s.CopyBytesPerSecond, Paused: &s.IsBalancingPaused,
	}
}
