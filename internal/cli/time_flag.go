package cli

import (
	"errors"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/lemonfield-pay/parakv/client"
)

// timeFlag is the pflag.Value of a TIME: RFC 3339, or a commit timestamp.
type timeFlag client.Timestamp

func (*timeFlag) Type() string { return "TIME" }

func (f *timeFlag) String() string { return strconv.FormatUint(uint64(*f), 10) }

// Set converts a time to the last timestamp of its microsecond.
func (f *timeFlag) Set(text string) error {
	if timestamp, err := strconv.ParseUint(text, 10, 64); err == nil {
		if timestamp == 0 {
			return errors.New("timestamp=0, expected a positive commit timestamp")
		}
		*f = timeFlag(timestamp)
		return nil
	}
	parsed, err := time.Parse(time.RFC3339, text)
	timestamp, rangeErr := client.MakeTimestamp(parsed)
	if err != nil || rangeErr != nil {
		return errors.New("expected a positive commit timestamp, or a time from 1970 to 2111 such as 2030-01-01T12:00:00Z")
	}
	*f = timeFlag(timestamp)
	return nil
}

// addAtFlag adds --at. Its value stays zero unless the flag is given.
func addAtFlag(command *cobra.Command) *client.Timestamp {
	timestamp := new(client.Timestamp)
	command.Flags().Var((*timeFlag)(timestamp), "at", "read at this past time: RFC 3339, or a commit_timestamp")
	return timestamp
}
