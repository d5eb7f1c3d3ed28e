package server_test

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/lemonfield-pay/parakv/internal/server"
	"github.com/lemonfield-pay/parakv/internal/server/servertest"
)

// synchronizeDirectory is `rsync -a`. It skips a file that source and target both have if isSkipped accepts it.
func synchronizeDirectory(t *testing.T, source, target string, isSkipped func(source, target fs.FileInfo) bool) {
	t.Helper()
	requireNoError(t, fs.WalkDir(os.DirFS(source), ".", func(name string, entry fs.DirEntry, err error) error {
		targetPath := filepath.Join(target, name)
		if err != nil || entry.IsDir() {
			return os.MkdirAll(targetPath, 0o700)
		}
		info, infoErr := entry.Info()
		content, readErr := os.ReadFile(filepath.Join(source, name))
		if infoErr != nil || readErr != nil {
			return nil //nolint:nilerr // A running node has removed the file.
		}
		if copied, err := os.Stat(targetPath); err == nil && isSkipped(info, copied) {
			return nil
		}
		requireNoError(t, os.WriteFile(targetPath, content, 0o600))
		return os.Chtimes(targetPath, info.ModTime(), info.ModTime())
	}))
}

func hasEqualSize(source, target fs.FileInfo) bool { return source.Size() == target.Size() }

func hasEqualSizeAndSecond(source, target fs.FileInfo) bool {
	return hasEqualSize(source, target) && source.ModTime().Unix() == target.ModTime().Unix()
}

func skipNoFile(_, _ fs.FileInfo) bool { return false }

// waitForSyncAfterCopy returns once the log in original is ahead of its copy. A commit waits for only two nodes.
func waitForSyncAfterCopy(t *testing.T, original, copied string) {
	t.Helper()
	readMarkerBytes := func(directory string) int64 {
		info, err := os.Stat(filepath.Join(directory, "log", "END"))
		requireNoError(t, err)
		return info.Size()
	}
	waitUntil(t, func() error {
		if readMarkerBytes(original) == readMarkerBytes(copied) {
			return fmt.Errorf("directory=%q has had no sync since its copy", original)
		}
		return nil
	})
}

// waitForPrewrittenSegments returns once writes no longer change the size of any node's active segment.
// A new log extends its first segment until the second is ready, and starts a third once it uses that.
func waitForPrewrittenSegments(t *testing.T, cluster *servertest.Cluster) {
	t.Helper()
	node := connectNode(t, cluster.Endpoints[0])
	for index := range cluster.Endpoints {
		waitUntil(t, func() error {
			node.commitPuts(makePut(durableKey, "v"))
			_, err := os.Stat(filepath.Join(cluster.GetConfig(index).DataDirectory, "log", "000003.segment"))
			return err
		})
	}
}

// moveDisksInTwoPasses copies the running nodes, commits durableKey=moved, stops them and copies
// them again. It configures the nodes with the copies and returns the original directories.
func moveDisksInTwoPasses(t *testing.T, cluster *servertest.Cluster, isSkipped func(source, target fs.FileInfo) bool) (originals []string) {
	var copies []string
	for index := range cluster.Endpoints {
		// A t.TempDir would be removed before the cluster stops.
		original := cluster.GetConfig(index).DataDirectory
		originals, copies = append(originals, original), append(copies, original+"-copy")
		synchronizeDirectory(t, originals[index], copies[index], isSkipped)
	}
	connectNode(t, cluster.Endpoints[0]).commitPuts(makePut(durableKey, "moved"))
	for index := range cluster.Endpoints {
		waitForSyncAfterCopy(t, originals[index], copies[index])
	}
	for index := range cluster.Endpoints {
		requireNoError(t, cluster.StopNode(index))
		synchronizeDirectory(t, originals[index], copies[index], isSkipped)
		cluster.GetConfig(index).DataDirectory = copies[index]
	}
	return originals
}

func TestDiskMoveInTwoPassesKeepsTheLastCommits(t *testing.T) {
	cluster := startClusterWithData(t, servertest.Options{})
	moveDisksInTwoPasses(t, cluster, hasEqualSizeAndSecond)
	for index := range cluster.Endpoints {
		requireNoError(t, cluster.RestartNode(index))
	}
	connectNode(t, cluster.Endpoints[0]).requireValue(durableKey, "moved")
}

func TestCopyWithAnOutdatedSegmentIsRejectedUntilItIsRepeated(t *testing.T) {
	cluster := startClusterWithData(t, servertest.Options{})
	waitForPrewrittenSegments(t, cluster)
	originals := moveDisksInTwoPasses(t, cluster, hasEqualSize)
	for index := range cluster.Endpoints {
		for range 2 {
			requireNoError(t, cluster.RestartNode(index))
			requireErrorText(t, cluster.WaitForExit(index), `.segment" is outdated`)
		}
	}
	for index, original := range originals {
		requireNoError(t, os.RemoveAll(cluster.GetConfig(index).DataDirectory))
		synchronizeDirectory(t, original, cluster.GetConfig(index).DataDirectory, skipNoFile)
		requireNoError(t, cluster.RestartNode(index))
	}
	connectNode(t, cluster.Endpoints[0]).requireValue(durableKey, "moved")
}

func TestCopyWithAMissingOrShortFileIsRejected(t *testing.T) {
	cluster := startClusterWithData(t, servertest.Options{})
	requireNoError(t, cluster.StopNode(0))
	config := *cluster.GetConfig(0)
	original := config.DataDirectory
	names, err := fs.Glob(os.DirFS(original), "*/*")
	if err != nil || len(names) == 0 {
		t.Fatalf("file_count=%d err=%v, expected the files of a store and a log", len(names), err)
	}
	config.DataDirectory = t.TempDir()
	for _, name := range names {
		synchronizeDirectory(t, original, config.DataDirectory, hasEqualSize)
		path := filepath.Join(config.DataDirectory, name)
		info, err := os.Stat(path)
		if requireNoError(t, err); info.Size() > 0 {
			requireNoError(t, os.Truncate(path, info.Size()-1))
			requireErrorText(t, getError(server.Listen(config)), name)
		}
		requireNoError(t, os.Remove(path))
		requireErrorText(t, getError(server.Listen(config)), name)
	}
}
