package raftlog

import (
	"os"
	"path/filepath"
)

// ListHostFiles returns the paths outside logPath that its log writes with the default SharedMemory and HostStorage.
// Whoever deletes the log for good may delete them too.
func ListHostFiles(logPath string) ([]string, error) {
	data, err := os.ReadFile(filepath.Join(logPath, manifestName))
	if err != nil {
		return nil, err
	}
	decoded, err := decodeManifest(data)
	if err != nil {
		return nil, err
	}
	return []string{systemSharedMemory.getPath(decoded.logID), getSystemHostStorage(logPath, "").getPath(decoded.logID)}, nil
}
