package cli

import (
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// addEndpointsFlag adds the required --endpoints.
func addEndpointsFlag(command *cobra.Command, endpoints *[]string) {
	command.Flags().StringSliceVar(endpoints, "endpoints", nil, "HOST:PORT addresses of any nodes, separated by commas")
	cobra.CheckErr(command.MarkFlagRequired("endpoints"))
}

// addJSONResultFlag adds --json to a command that prints one result.
func addJSONResultFlag(command *cobra.Command, asJSON *bool) {
	command.Flags().BoolVar(asJSON, "json", false, "print the result as one JSON object")
}

// addParentDirectoryFlag adds --directory to a command that starts a temporary cluster.
func addParentDirectoryFlag(flags *pflag.FlagSet) *string {
	return flags.String("directory", "", "directory on a disk in which to create the temporary cluster")
}
