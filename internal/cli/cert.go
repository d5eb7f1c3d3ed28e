package cli

import (
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/lemonfield-pay/parakv/internal/network/certs"
)

func newCertCommand() *cobra.Command {
	command := newCommandGroup("cert", "Create a CA, and issue and revoke certificates of nodes and clients")
	command.AddCommand(newCreateCACommand(), newIssueCommand(), newCertCheckCommand(), newRevokeCommand())
	return command
}

// newCertSubcommand returns a command that requires --directory.
func newCertSubcommand(command *cobra.Command, directoryUsage string, run func(output io.Writer, directory string) error) *cobra.Command {
	directory := command.Flags().String("directory", "", directoryUsage)
	command.Args = cobra.NoArgs
	command.RunE = func(command *cobra.Command, _ []string) error {
		if *directory == "" {
			return errors.New("--directory is required")
		}
		return run(command.OutOrStdout(), *directory)
	}
	return command
}

func computeExpiry(lifetime time.Duration) (time.Time, error) {
	if lifetime < time.Second {
		return time.Time{}, fmt.Errorf("--lifetime=%v must be at least 1s", lifetime)
	}
	return time.Now().Add(lifetime), nil
}

func newCreateCACommand() *cobra.Command {
	var lifetime time.Duration
	command := newCertSubcommand(&cobra.Command{
		Use:     "create-ca",
		Short:   "Create a certificate authority",
		Example: "  parakv cert create-ca --directory ca",
	}, "directory for ca.crt and ca.key; created if absent", func(output io.Writer, directory string) error {
		expiresAt, err := computeExpiry(lifetime)
		if err != nil {
			return err
		}
		authority, err := certs.CreateAuthority(directory, expiresAt)
		if errors.Is(err, os.ErrExist) {
			return fmt.Errorf("%w; a new CA needs a directory of its own", err)
		} else if err != nil {
			return err
		}
		_, err = fmt.Fprintln(output, "created", describeCertificate(authority.Certificate))
		return err
	})
	command.Flags().DurationVar(&lifetime, "lifetime", certs.DefaultCALifetime, "how long the CA is valid")
	return command
}

func newIssueCommand() *cobra.Command {
	var request certs.Request
	var caDirectory, roleName string
	var lifetime time.Duration
	command := newCertSubcommand(&cobra.Command{
		Use:   "issue",
		Short: "Create the certificate and key of one node or client",
		Example: "  parakv cert issue --ca-directory ca --directory node-a --role node --hosts 10.0.1.5\n" +
			"  parakv cert issue --ca-directory ca --directory payments --role writer --name payments",
	}, "directory for ca.crt, tls.crt and tls.key; created if absent", func(output io.Writer, directory string) (err error) {
		if request.Role, err = certs.ParseRole(roleName); err != nil {
			return err
		}
		if request.ExpiresAt, err = computeExpiry(lifetime); err != nil {
			return err
		}
		authority, err := certs.LoadAuthority(caDirectory)
		if err != nil {
			return err
		}
		certificate, err := authority.IssueCertificate(directory, request)
		if errors.Is(err, os.ErrExist) {
			return fmt.Errorf("%w; pass --overwrite to replace the certificate and its key", err)
		} else if err != nil {
			return err
		}
		_, err = fmt.Fprintln(output, "issued", describeCertificate(certificate))
		return err
	})
	flags := command.Flags()
	flags.StringVar(&caDirectory, "ca-directory", "", "directory of the CA that signs")
	flags.StringVar(&roleName, "role", "", "monitor, reader, writer, admin or node")
	flags.StringSliceVar(&request.Hosts, "hosts", nil, "for a node: its DNS names and IP addresses, separated by commas")
	flags.StringVar(&request.Name, "name", "", "name of the holder (default: the first host, or the role)")
	flags.DurationVar(&lifetime, "lifetime", certs.DefaultLifetime, "how long the certificate is valid, at most as long as the CA")
	flags.BoolVar(&request.Overwrite, "overwrite", false, "replace an existing tls.crt and tls.key; ca.crt is always kept")
	cobra.CheckErr(command.MarkFlagRequired("ca-directory"))
	cobra.CheckErr(command.MarkFlagRequired("role"))
	return command
}

func newCertCheckCommand() *cobra.Command {
	return newCertSubcommand(&cobra.Command{
		Use:     "check",
		Short:   "Verify the files of one node or client, and show their role and expiry",
		Example: "  parakv cert check --directory /etc/parakv/tls",
	}, "directory with ca.crt, tls.crt and tls.key", func(output io.Writer, directory string) error {
		credentials, err := certs.Load(directory)
		if err != nil {
			return err
		}
		if err := credentials.CheckOwnRevocation(); err != nil {
			return err
		}
		lines := []string{"valid " + describeCertificate(credentials.GetCertificate())}
		for _, authority := range credentials.ListAuthorities() {
			lines = append(lines, "trusts "+describeCertificate(authority))
		}
		_, err = fmt.Fprintln(output, strings.Join(lines, "\n"))
		return err
	})
}

func describeCertificate(certificate *x509.Certificate) string {
	text := fmt.Sprintf("name=%q", certificate.Subject.CommonName)
	if role, err := certs.GetRole(certificate); err == nil {
		text += fmt.Sprintf(" role=%v issuer=%q", role, certificate.Issuer.CommonName)
	}
	var hosts []string
	for _, address := range certificate.IPAddresses {
		hosts = append(hosts, address.String())
	}
	if hosts = append(hosts, certificate.DNSNames...); len(hosts) > 0 {
		text += fmt.Sprintf(" hosts=%q", strings.Join(hosts, ","))
	}
	return text + " expires_at=" + certificate.NotAfter.Format(time.RFC3339) + " serial=" + certs.FormatSerial(certificate.SerialNumber)
}
