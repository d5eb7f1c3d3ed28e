package raftlog

import (
	"bytes"
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestRetirementErasesTheRecordsOfRecycledSegments(t *testing.T) {
	fs, secret := vfs.NewCrashableMem(), []byte("secret")
	log := openFixture(t, fs)
	countFilesWithSecret := func() (fileCount int) {
		numbers, err := log.segments.directory.listSegments()
		requireNoError(t, err)
		for _, number := range numbers {
			content, _, err := log.segments.directory.readDurably(number.formatName(), math.MaxInt64)
			requireNoError(t, err)
			fileCount += min(bytes.Count(content, secret), 1)
		}
		return fileCount
	}
	for range 50 {
		log.writeRecords(secret)
	}
	requireNoError(t, log.Truncate(log.GetEndPosition()))
	fileCount := countFilesWithSecret()
	if fileCount < 2 {
		t.Fatalf("file_count=%d, expected several segments with the secret", fileCount)
	}

	log.RetireSegments()
	var records [][]byte
	for index := range fileCount + 2 {
		records = append(records, []byte{byte(index)})
		log.writeRecords(records[index])
		replayed := openFixture(t, fs.CrashClone(vfs.CrashCloneCfg{})).replayed
		requireRecords(t, replayed[len(replayed)-len(records):], records)
	}
	requireNoError(t, log.Truncate(log.GetEndPosition()))
	if fileCount := countFilesWithSecret(); fileCount != 0 {
		t.Errorf("file_count=%d segments have the secret, expected 0", fileCount)
	}
}
