package settings

import (
	"errors"
	"fmt"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
)

const (
	minMicroseconds = uint64(time.Millisecond / time.Microsecond)
	// MaxMicroseconds is 100 years, so that the sum of two durations cannot overflow.
	MaxMicroseconds = uint64(100 * 365 * 24 * time.Hour / time.Microsecond)
)

// field is one setting in a message and in a directory.
type field struct {
	name         string
	microseconds **uint64
	duration     *time.Duration
	allowsZero   bool
}

func listFields(message *parakvv1.ClusterSettings, stored *directory.Settings) []field {
	return []field{
		{"history_retention_microseconds", &message.HistoryRetentionMicroseconds, &stored.HistoryRetention, false},
		{"outcome_retention_microseconds", &message.OutcomeRetentionMicroseconds, &stored.OutcomeRetention, false},
		{"change_retention_microseconds", &message.ChangeRetentionMicroseconds, &stored.ChangeRetention, true},
		{"repair_delay_microseconds", &message.RepairDelayMicroseconds, &stored.RepairDelay, false},
		{"max_blocking_time_microseconds", &message.MaxBlockingTimeMicroseconds, &stored.MaxBlockingTime, false},
	}
}

// CheckChanges returns an error if changes has no field, and for each value that is out of bounds.
func CheckChanges(changes *parakvv1.ClusterSettings) (err error) {
	if changes.SizeVT() == 0 {
		return errors.New("settings has no field, expected at least one")
	}
	for _, f := range listFields(changes, &directory.Settings{}) {
		value := *f.microseconds
		if value == nil || (*value == 0 && f.allowsZero) {
			continue
		}
		if *value < minMicroseconds || *value > MaxMicroseconds {
			err = errors.Join(err, fmt.Errorf("%s=%d must be between %d (1 ms) and %d (100 years)", f.name, *value, minMicroseconds, MaxMicroseconds))
		}
	}
	return err
}

// ApplyChanges copies the fields that are present in changes. They must have passed CheckChanges.
func ApplyChanges(changes *parakvv1.ClusterSettings, stored *directory.Settings) {
	for _, f := range listFields(changes, stored) {
		if value := *f.microseconds; value != nil {
			*f.duration = time.Duration(*value) * time.Microsecond
		}
	}
}

// DescribeSettings returns a message in which every field is present.
func DescribeSettings(stored directory.Settings) *parakvv1.ClusterSettings {
	message := &parakvv1.ClusterSettings{}
	for _, f := range listFields(message, &stored) {
		*f.microseconds = new(uint64(f.duration.Microseconds()))
	}
	return message
}
