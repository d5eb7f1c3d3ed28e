package cli

import (
	"errors"
	"math"
	"strconv"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/client"
)

// timeFlag is the pflag.Value of a TIME: RFC 3339, or a commit timestamp.
type timeFlag client.Timestamp

func (*timeFlag) Type() string { return "TIME" }

func (f *timeFlag) String() string { return strconv.FormatUint(uint64(*f), 10) }

// Set converts a time to the last timestamp of its microsecond.
func (f *timeFlag) Set(text string) error {
	if timestamp, err := strconv.ParseUint(text, 10, 64); err == nil && timestamp > 0 {
		*f = timeFlag(timestamp)
		return nil
	}
	parsed, err := time.Parse(time.RFC3339, text)
	if err != nil || parsed.UnixMicro() < 0 || parsed.UnixMicro() > math.MaxUint64>>parakvv1.TimestampNodeBits {
		return errors.New("expected a positive commit timestamp, or a time from 1970 to 2111 such as 2030-01-01T12:00:00Z")
	}
	*f = timeFlag(parsed.UnixMicro()+1)<<parakvv1.TimestampNodeBits - 1
	return nil
}
