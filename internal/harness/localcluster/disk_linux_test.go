package localcluster

import (
	"testing"

	"golang.org/x/sys/unix"

	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

func TestTemporaryClusterRejectsTmpfs(t *testing.T) {
	const directory = "/dev/shm"
	var fileSystem unix.Statfs_t
	if unix.Statfs(directory, &fileSystem) != nil || fileSystem.Type != unix.TMPFS_MAGIC {
		t.Skipf("%s is not a tmpfs", directory)
	}
	_, err := StartTemporary(t.Context(), directory, GetDefaultOptions())
	testcheck.CheckErrorText(t, err, "tmpfs")
}

func TestMemoryBackedClusterRejectsOtherFileSystems(t *testing.T) {
	options := GetDefaultOptions()
	options.IsMemoryBacked = true
	_, err := StartTemporary(t.Context(), "/proc", options)
	testcheck.CheckErrorText(t, err, "expected tmpfs")
}
