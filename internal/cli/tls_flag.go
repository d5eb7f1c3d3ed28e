package cli

import (
	"github.com/spf13/cobra"

	"github.com/lemonfield-pay/parakv/internal/admin/adminclient"
	"github.com/lemonfield-pay/parakv/internal/network/certs"
)

const tlsDirectoryFlag = "tls-directory"

// addTLSFlags gives --tls-directory to every command below parent that has --endpoints.
func addTLSFlags(parent *cobra.Command) {
	for _, command := range parent.Commands() {
		addTLSFlags(command)
		if command.Flags().Lookup("endpoints") != nil {
			command.Flags().String(tlsDirectoryFlag, "", "`directory` with ca.crt, tls.crt and tls.key, for a cluster with TLS")
		}
	}
}

func getTLSDirectory(command *cobra.Command) string {
	return command.Flag(tlsDirectoryFlag).Value.String()
}

// newAdminPool returns a pool that connects with --tls-directory. The caller must close it.
func newAdminPool(command *cobra.Command) (*adminclient.Pool, error) {
	credentials, err := certs.Load(getTLSDirectory(command))
	return &adminclient.Pool{Credentials: credentials}, err
}
