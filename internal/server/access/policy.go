package access

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"

	"github.com/lemonfield-pay/parakv/internal/network/certs"
	"github.com/lemonfield-pay/parakv/internal/server/auditlog"
)

// GrantsFile is the optional file of grants in a node's TLS directory.
const GrantsFile = "grants.yaml"

// Policy is the state that all callers of a node share. The zero value limits no key and records nothing.
type Policy struct {
	// AuditLog may be nil.
	AuditLog *auditlog.Log

	// current is nil until a GrantsFile was loaded.
	current     atomic.Pointer[loadedGrants]
	denialCount atomic.Uint64
	// polledContent is what the previous call of ReloadGrants has read.
	polledContent string
}

type loadedGrants struct {
	content string
	byName  map[string]*Grant
}

// LoadGrants reads the GrantsFile of directory, if there is one, before the node serves. previousContent
// is the file that the node's previous run had loaded, or empty.
func (p *Policy) LoadGrants(directory, previousContent string) error {
	content, err := certs.ReadAccessFile(directory, GrantsFile)
	if errors.Is(err, os.ErrNotExist) {
		return checkMisnamedGrants(directory)
	} else if err != nil {
		return fmt.Errorf("tls_directory=%q: %w", directory, err)
	}
	previous, _ := parseGrants([]byte(previousContent), nil) // An error comes with nil.
	return p.applyGrants(directory, content, previous)
}

// ReloadGrants loads the GrantsFile of directory once two consecutive calls have read the same content, so that a
// copy in progress denies nothing. After an error, the previous grants stay in use. A file that disappears is an
// error too, because a replacement in two steps would otherwise open all keys meanwhile. One goroutine may call it.
func (p *Policy) ReloadGrants(directory string) (hasChanged bool, err error) {
	previous := p.current.Load()
	content, err := certs.ReadAccessFile(directory, GrantsFile)
	if errors.Is(err, os.ErrNotExist) && previous == nil {
		return false, checkMisnamedGrants(directory)
	} else if err != nil {
		return false, fmt.Errorf("tls_directory=%q: %w", directory, err)
	}
	isStable := p.polledContent == string(content)
	p.polledContent = string(content)
	if !isStable || (previous != nil && previous.content == string(content)) {
		return false, nil
	}
	var previousGrants map[string]*Grant
	if previous != nil {
		previousGrants = previous.byName
	}
	err = p.applyGrants(directory, content, previousGrants)
	return err == nil, err
}

func (p *Policy) applyGrants(directory string, content []byte, previous map[string]*Grant) error {
	byName, err := parseGrants(content, previous)
	if err != nil {
		return fmt.Errorf("%s: %w", filepath.Join(directory, GrantsFile), err)
	}
	p.current.Store(&loadedGrants{content: string(content), byName: byName})
	return nil
}

// checkMisnamedGrants fails if directory, which has no GrantsFile, has a file that was meant as one.
func checkMisnamedGrants(directory string) error {
	entries, _ := os.ReadDir(directory) // A node needs no permission to list its directory.
	for _, entry := range entries {
		name := strings.TrimSuffix(strings.ToLower(entry.Name()), ".txt")
		if entry.Name() != GrantsFile && (name == GrantsFile || name == "grants.yml") {
			return fmt.Errorf("tls_directory=%q has %s, but a node reads only %s; rename it", directory, entry.Name(), GrantsFile)
		}
	}
	return nil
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
