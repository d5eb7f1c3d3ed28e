package cli

import (
	"os"
	"regexp"
	"testing"

	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

func TestKubernetesManifestHasValidNodeFlags(t *testing.T) {
	manifest, err := os.ReadFile("../../deploy/kubernetes.yml")
	testcheck.RequireNoError(t, err)
	var flags []string
	for _, match := range regexp.MustCompile(`(?m)^ +- (--.*)$`).FindAllSubmatch(manifest, -1) {
		flags = append(flags, string(match[1]))
	}
	command := newNodeStartCommand()
	testcheck.RequireNoError(t, command.ParseFlags(flags))
	testcheck.RequireNoError(t, command.ValidateRequiredFlags())
}
