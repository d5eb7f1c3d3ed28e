package cli

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/lemonfield-pay/parakv/internal/admin/backup"
)

// partFlag is the pflag.Value of --part.
type partFlag backup.Part

func (*partFlag) Type() string { return "I/N" }

func (f *partFlag) String() string {
	if f.Count == 0 {
		return ""
	}
	return fmt.Sprintf("%d/%d", f.Number, f.Count)
}

func (f *partFlag) Set(text string) error {
	numberText, countText, _ := strings.Cut(text, "/")
	number, numberErr := strconv.Atoi(numberText)
	count, countErr := strconv.Atoi(countText)
	if numberErr != nil || countErr != nil || number < 1 || number > count || count > backup.MaxPartCount {
		return fmt.Errorf("expected I/N such as 2/4, with 1 <= I <= N <= %d", backup.MaxPartCount)
	}
	*f = partFlag{Number: number, Count: count}
	return nil
}
