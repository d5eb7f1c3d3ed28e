package certs

import (
	"bytes"
	"cmp"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/lemonfield-pay/parakv/internal/base/filesync"
)

// The files of an identity have the names that a Kubernetes TLS secret gives
// them. The directory of a CA has CAFile and CAKeyFile.
const (
	CAFile          = "ca.crt"
	CAKeyFile       = "ca.key"
	CertificateFile = "tls.crt"
	KeyFile         = "tls.key"
	// RevocationFile is optional in both kinds of directory.
	RevocationFile = "ca.crl"
)

const (
	maxFileBytes     = 1 << 20
	certificateBlock = "CERTIFICATE"
	byteOrderMark    = "\ufeff"

	directoryMode   os.FileMode = 0o700
	keyMode         os.FileMode = 0o600
	certificateMode os.FileMode = 0o644
	otherUsersMode  os.FileMode = 0o007
)

// ReadAccessFile reads a file of an identity's directory. The error is os.ErrNotExist only if the directory has
// no entry with that name: a symbolic link without a target must not pass for an optional file that is absent.
func ReadAccessFile(directory, name string) ([]byte, error) {
	path := filepath.Join(directory, name)
	file, err := os.Open(path)
	if errors.Is(err, os.ErrNotExist) {
		if target, linkErr := os.Readlink(path); linkErr == nil {
			return nil, fmt.Errorf("%s is a symbolic link to target=%q, which does not exist", name, target)
		}
	}
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, statErr := file.Stat()
	content, readErr := io.ReadAll(io.LimitReader(file, maxFileBytes+1))
	switch {
	case statErr != nil || readErr != nil:
		return nil, cmp.Or(statErr, readErr)
	case len(content) > maxFileBytes:
		return nil, fmt.Errorf("%s exceeds max_file_bytes=%d", name, maxFileBytes)
	case (name == KeyFile || name == CAKeyFile) && info.Mode()&otherUsersMode != 0:
		return nil, fmt.Errorf("%s has mode=%04o, which opens it to every user; change it to %04o", name, info.Mode().Perm(), keyMode)
	}
	return content, nil
}

// readPEMFile removes byte order marks, which would hide the block after them.
func readPEMFile(directory, name string) ([]byte, error) {
	content, err := ReadAccessFile(directory, name)
	if bytes.Contains(content, []byte("BEGIN ENCRYPTED PRIVATE KEY")) || bytes.Contains(content, []byte("Proc-Type: 4,ENCRYPTED")) {
		return nil, fmt.Errorf("%s has an encrypted key; remove its passphrase", name)
	}
	return bytes.ReplaceAll(content, []byte(byteOrderMark), nil), err
}

func parseCertificates(name string, content []byte) ([]*x509.Certificate, error) {
	return parseBlocks(name, content, certificateBlock, "certificate", x509.ParseCertificate)
}

// parseBlocks rejects a damaged block, which pem.Decode would skip. noun names a block in errors.
func parseBlocks[Block any](name string, content []byte, blockType, noun string, parse func([]byte) (Block, error)) (parsed []Block, err error) {
	for block, rest := pem.Decode(content); block != nil; block, rest = pem.Decode(rest) {
		if block.Type != blockType {
			return nil, fmt.Errorf("%s has a PEM block of type=%q, expected %q", name, block.Type, blockType)
		}
		next, err := parse(block.Bytes)
		if err != nil {
			return nil, fmt.Errorf("%s: %s_index=%d: %w", name, noun, len(parsed), err)
		}
		parsed = append(parsed, next)
	}
	if blockCount := bytes.Count(content, []byte("-----BEGIN")); len(parsed) < blockCount {
		return nil, fmt.Errorf("%s has a truncated or damaged PEM block: %s_count=%d, block_count=%d", name, noun, len(parsed), blockCount)
	}
	if len(parsed) == 0 {
		return nil, fmt.Errorf("%s has no %s; it must be PEM text in ASCII or UTF-8", name, noun)
	}
	return parsed, nil
}

type outputFile struct {
	name    string
	content []byte
	mode    os.FileMode
}

// writeFiles changes nothing if one of the files exists and mayOverwrite is false.
func writeFiles(directory string, mayOverwrite bool, files ...outputFile) error {
	if err := filesync.CreateDirectories(directory, directoryMode); err != nil {
		return err
	}
	for _, file := range files {
		path := filepath.Join(directory, file.name)
		if _, err := os.Lstat(path); err == nil && !mayOverwrite {
			return fmt.Errorf("%s: %w", path, os.ErrExist)
		}
	}
	// All files are written before the first is published, so that a slow or full disk leaves no key without its certificate.
	var temporaryPaths []string
	for _, file := range files {
		temporary, err := os.CreateTemp(directory, "."+file.name)
		if err != nil {
			return err
		}
		defer os.Remove(temporary.Name())
		_, err = temporary.Write(file.content)
		if err := errors.Join(err, temporary.Chmod(file.mode), temporary.Sync(), temporary.Close()); err != nil {
			return err
		}
		temporaryPaths = append(temporaryPaths, temporary.Name())
	}
	publish := os.Link // Unlike a rename, it fails if the file was created meanwhile.
	if mayOverwrite {
		publish = os.Rename
	}
	for index, file := range files {
		if err := publish(temporaryPaths[index], filepath.Join(directory, file.name)); err != nil {
			return err
		}
	}
	return filesync.SyncDirectory(directory)
}
