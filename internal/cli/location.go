package cli

import (
	"fmt"
	"regexp"

	"github.com/spf13/cobra"
)

var urlSchemePattern = regexp.MustCompile(`^\s*([A-Za-z][A-Za-z0-9+.-]*)://`)

// requireLocalPaths refuses a URL, which the file system would take for a relative path such as "s3:/bucket".
func requireLocalPaths(_ *cobra.Command, locations []string) error {
	for _, location := range locations {
		if match := urlSchemePattern.FindStringSubmatch(location); match != nil {
			// The rest of a URL may contain credentials.
			return fmt.Errorf("the location has scheme=%q, which is not supported; pass a local path", match[1])
		}
	}
	return nil
}
