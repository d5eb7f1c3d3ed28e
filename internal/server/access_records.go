package server

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lemonfield-pay/parakv/internal/base/timers"
	"github.com/lemonfield-pay/parakv/internal/network/certs"
	"github.com/lemonfield-pay/parakv/internal/server/access"
)

const (
	// accessRecordPrefix precedes the name of an access file in the data directory, which has the copy that the node loaded last.
	accessRecordPrefix = "loaded-"
	// disabledSuffix follows the name of an access file that the operator has turned off.
	disabledSuffix = ".disabled"
)

// accessRecords is the state of the copies. Only Listen, and then keepAccessFilesRecorded, use it.
type accessRecords struct {
	contentByName map[string]string
	isFailing     bool
}

// listAccessFiles returns the loaded content of each optional file of the TLS directory, which is empty without the file.
func (s *Server) listAccessFiles() map[string]string {
	grants, _ := s.policy.DescribeGrants()
	return map[string]string{access.GrantsFile: grants, certs.RevocationFile: s.credentials.GetRevocationFile()}
}

// readAccessRecord returns the empty string if the node has not used the file.
func (s *Server) readAccessRecord(name string) (string, error) {
	content, err := os.ReadFile(s.dataDirectory.getPath(accessRecordPrefix + name))
	if errors.Is(err, fs.ErrNotExist) {
		return "", nil
	}
	return string(content), err
}

// requireRecordedAccessFiles keeps a node from starting without a file that an earlier run enforced.
func (s *Server) requireRecordedAccessFiles() error {
	s.accessRecords.contentByName = map[string]string{}
	for name, content := range s.listAccessFiles() {
		recorded, err := s.readAccessRecord(name)
		if err != nil {
			return err
		}
		_, markerErr := os.Stat(filepath.Join(s.config.TLSDirectory, name+disabledSuffix))
		switch isDisabled := markerErr == nil; {
		case content != "" && isDisabled:
			return fmt.Errorf("tls_directory=%q has both %s and %s; remove one", s.config.TLSDirectory, name, name+disabledSuffix)
		case content == "" && recorded != "" && !isDisabled:
			return fmt.Errorf("tls_directory=%q lacks %s, which this node has used; restore it from %s, or create %s there to run without it",
				s.config.TLSDirectory, name, s.dataDirectory.getPath(accessRecordPrefix+name), name+disabledSuffix)
		}
		s.accessRecords.contentByName[name] = recorded
	}
	s.recordAccessFiles()
	return nil
}

// keepAccessFilesRecorded runs until ctx ends. It has its own goroutine, so that a stalled data disk delays no reload.
func (s *Server) keepAccessFilesRecorded(ctx context.Context) {
	for timers.SleepFor(ctx, grantsPollInterval) == nil {
		s.recordAccessFiles()
	}
}

// recordAccessFiles updates the copies. A full disk must not stop the node, so the next call repeats a failed write.
func (s *Server) recordAccessFiles() {
	var failure error
	for name, content := range s.listAccessFiles() {
		if content == s.accessRecords.contentByName[name] {
			continue
		}
		writeContent := func(file io.Writer, _ string) error {
			_, err := io.WriteString(file, content)
			return err
		}
		if err := replaceFile(vfs.Default, s.dataDirectory.getPath(accessRecordPrefix+name), writeContent); err != nil {
			failure = err
		} else {
			s.accessRecords.contentByName[name] = content
		}
	}
	if failure != nil && !s.accessRecords.isFailing {
		s.config.Logger.Warn("cannot record the loaded grants and revocations; retrying", "error", failure)
	}
	s.accessRecords.isFailing = failure != nil
}
