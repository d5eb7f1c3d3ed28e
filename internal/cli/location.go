package cli

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"regexp"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/lemonfield-pay/parakv/internal/admin/objectstore"
)

var urlSchemePattern = regexp.MustCompile(`^\s*([A-Za-z][A-Za-z0-9+.-]*)://`)

// getURLScheme is empty for a path. Errors name only the scheme, because the rest of a URL may contain credentials.
func getURLScheme(location string) string {
	if match := urlSchemePattern.FindStringSubmatch(location); match != nil {
		return match[1]
	}
	return ""
}

// requireLocalPaths refuses a URL, which the file system would take for a relative path such as "s3:/bucket".
func requireLocalPaths(_ *cobra.Command, locations []string) error {
	for _, location := range locations {
		if scheme := getURLScheme(location); scheme != "" {
			return fmt.Errorf("the location has scheme=%q, which is not supported; pass a local path", scheme)
		}
	}
	return nil
}

// locationFlags are the flags of a command that takes a LOCATION: a directory or an s3:// URL.
type locationFlags struct{ endpoint, region, credentialsFile string }

func addLocationFlags(command *cobra.Command) *locationFlags {
	f, flags := &locationFlags{}, command.Flags()
	flags.StringVar(&f.endpoint, "s3-endpoint", "", "`URL` of the server of an s3:// location (default $AWS_ENDPOINT_URL_S3, then $AWS_ENDPOINT_URL)")
	flags.StringVar(&f.region, "s3-region", "", "`REGION` that requests are signed for (default $AWS_REGION, then us-east-1)")
	flags.StringVar(&f.credentialsFile, "s3-credentials-file", "", "`FILE` in the format of ~/.aws/credentials (default: $AWS_ACCESS_KEY_ID and $AWS_SECRET_ACCESS_KEY)")
	return f
}

// requireBackupLocations accepts directories and s3:// URLs.
func requireBackupLocations(_ *cobra.Command, locations []string) error {
	for _, location := range locations {
		if location == "" {
			return errors.New("the location is empty; pass a directory or s3://BUCKET/PREFIX")
		}
		if scheme := getURLScheme(location); scheme != "" && !strings.EqualFold(scheme, "s3") {
			return fmt.Errorf("the location has scheme=%q, which is not supported; pass a directory or s3://BUCKET/PREFIX", scheme)
		}
	}
	return nil
}

// openStore takes a location that requireBackupLocations has accepted, and sends no request.
func (f *locationFlags) openStore(location string, retryTimeout time.Duration) (objectstore.Store, error) {
	switch {
	case getURLScheme(location) != "":
		return f.openS3(location, retryTimeout)
	case *f != locationFlags{}:
		// A forgotten scheme would otherwise leave the backup on this machine.
		return nil, fmt.Errorf("location=%q is a directory, but the --s3 flags need s3://BUCKET/PREFIX", location)
	default:
		return objectstore.Directory(location), nil
	}
}

func (f *locationFlags) buildS3Config(retryTimeout time.Duration) objectstore.S3Config {
	return objectstore.S3Config{
		Endpoint:        cmp.Or(f.endpoint, os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL")),
		Region:          cmp.Or(f.region, os.Getenv("AWS_REGION"), "us-east-1"),
		CredentialsFile: f.credentialsFile, Profile: cmp.Or(os.Getenv("AWS_PROFILE"), "default"),
		AccessKeyID: os.Getenv("AWS_ACCESS_KEY_ID"), SecretAccessKey: os.Getenv("AWS_SECRET_ACCESS_KEY"), SessionToken: os.Getenv("AWS_SESSION_TOKEN"),
		RetryTimeout: retryTimeout,
	}
}

func (f *locationFlags) openS3(location string, retryTimeout time.Duration) (objectstore.Store, error) {
	config := f.buildS3Config(retryTimeout)
	if config.Endpoint == "" {
		return nil, errors.New("an s3:// location needs --s3-endpoint or AWS_ENDPOINT_URL; there is no default")
	}
	return objectstore.OpenS3(location, config)
}
