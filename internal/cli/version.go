package cli

import (
	"fmt"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/lemonfield-pay/parakv/internal/base/buildinfo"
)

func newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print the version of this binary",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			_, err := fmt.Fprintf(command.OutOrStdout(), "parakv %s %s %s/%s\n", buildinfo.GetVersion(), runtime.Version(), runtime.GOOS, runtime.GOARCH)
			return err
		},
	}
}
