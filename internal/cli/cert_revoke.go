package cli

import (
	"fmt"
	"math/big"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/lemonfield-pay/parakv/internal/network/certs"
)

// serialPattern allows the 20 bytes of RFC 5280.
var serialPattern = regexp.MustCompile(`^[0-9A-Fa-f]{1,40}$`)

func parseSerial(text string) (*big.Int, error) {
	digits := strings.ReplaceAll(text, ":", "")
	if !serialPattern.MatchString(digits) {
		return nil, fmt.Errorf("--serial=%.80q must be 1 to 40 hexadecimal digits, as `parakv cert check` prints them", text)
	}
	serial, _ := new(big.Int).SetString(digits, 16)
	return serial, nil
}

func newRevokeCommand() *cobra.Command {
	var caDirectory, certificatePath, serialText string
	command := &cobra.Command{
		Use:     "revoke",
		Short:   "Add one certificate to the CA's revocation list",
		Example: "  parakv cert revoke --ca-directory ca --certificate payments/tls.crt",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			authority, err := certs.LoadAuthority(caDirectory)
			if err != nil {
				return err
			}
			var serial *big.Int
			if certificatePath != "" {
				serial, err = authority.ReadSerial(certificatePath)
			} else {
				serial, err = parseSerial(serialText)
			}
			if err != nil {
				return err
			}
			lock, err := vfs.Default.Lock(filepath.Join(caDirectory, ".lock"))
			if err != nil {
				return fmt.Errorf("--ca-directory=%q cannot be locked; another revocation may be running: %w", caDirectory, err)
			}
			defer lock.Close()
			revokedCount, err := authority.RevokeCertificate(serial)
			if err != nil {
				return err
			}
			_, err = fmt.Fprintf(command.OutOrStdout(), "listed serial=%s revoked_count=%d; it takes effect once you copy %s into the TLS directory of every node\n",
				certs.FormatSerial(serial), revokedCount, filepath.Join(caDirectory, certs.RevocationFile))
			return err
		},
	}
	flags := command.Flags()
	flags.StringVar(&caDirectory, "ca-directory", "", "directory of the CA that has signed the certificate")
	flags.StringVar(&certificatePath, "certificate", "", "the certificate's `file`, such as payments/tls.crt")
	flags.StringVar(&serialText, "serial", "", "the certificate's serial number, as in the audit log")
	cobra.CheckErr(command.MarkFlagRequired("ca-directory"))
	command.MarkFlagsOneRequired("certificate", "serial")
	command.MarkFlagsMutuallyExclusive("certificate", "serial")
	return command
}
