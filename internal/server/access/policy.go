package access

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync/atomic"

	"github.com/lemonfield-pay/parakv/internal/server/auditlog"
)

// GrantsFile is the optional file of grants in a node's TLS directory.
const GrantsFile = "grants.yaml"

const maxGrantsFileBytes = 1 << 20

// Policy is the state that all callers of a node share. The zero value limits no key and records nothing.
type Policy struct {
	// AuditLog may be nil.
	AuditLog *auditlog.Log

	// current is nil until a GrantsFile was loaded.
	current     atomic.Pointer[loadedGrants]
	denialCount atomic.Uint64
}

type loadedGrants struct {
	content string
	byName  map[string]*Grant
}

// ReloadGrants reads the GrantsFile of directory. After an error, the previous grants stay in use. A file that
// disappears is an error too, because a replacement in two steps would otherwise open all keys meanwhile.
func (p *Policy) ReloadGrants(directory string) (hasChanged bool, err error) {
	path, previous := filepath.Join(directory, GrantsFile), p.current.Load()
	file, err := os.Open(path)
	if errors.Is(err, os.ErrNotExist) && previous == nil {
		return false, nil
	} else if err != nil {
		return false, err
	}
	defer file.Close()
	content, err := io.ReadAll(io.LimitReader(file, maxGrantsFileBytes+1))
	switch {
	case err != nil:
		return false, err
	case len(content) > maxGrantsFileBytes:
		return false, fmt.Errorf("%s exceeds max_file_bytes=%d", path, maxGrantsFileBytes)
	case previous != nil && previous.content == string(content):
		return false, nil
	}
	byName, err := parseGrants(content)
	if err != nil {
		return false, fmt.Errorf("%s: %w", path, err)
	}
	p.current.Store(&loadedGrants{content: string(content), byName: byName})
	return true, nil
}

// DescribeGrants returns the content of the loaded GrantsFile, which is empty if there is none, and the number of its names.
func (p *Policy) DescribeGrants() (content string, nameCount int) {
	if loaded := p.current.Load(); loaded != nil {
		return loaded.content, len(loaded.byName)
	}
	return "", 0
}

// GetDenialCount returns the number of refused connections, calls and requests.
func (p *Policy) GetDenialCount() uint64 { return p.denialCount.Load() }

// RecordDenial counts a refusal and passes it to the audit log.
func (p *Policy) RecordDenial(actor auditlog.Actor, action, cause string) {
	p.denialCount.Add(1)
	p.AuditLog.RecordDenial(actor, action, cause)
}
