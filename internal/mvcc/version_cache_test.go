package mvcc

import (
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lemonfield-pay/parakv/internal/hlc"
	"github.com/lemonfield-pay/parakv/internal/kv"
)

func TestCachedVersionFollowsAnotherSessionsWrites(t *testing.T) {
	key, initial, large := []byte("key"), makeVersion(5, "initial"), makeVersion(6, strings.Repeat("v", maxCachedBytes))
	putVersion := func(version kv.Version) func(*testing.T, *Session) {
		return func(_ *testing.T, s *Session) { s.Put(key, version); s.Commit() }
	}
	for name, test := range map[string]struct {
		write    func(*testing.T, *Session)
		expected kv.Version
	}{
		"newer version": {putVersion(makeVersion(6, "newer")), makeVersion(6, "newer")},
		"older version": {putVersion(makeVersion(4, "older")), initial},
		"large version": {putVersion(large), large},
		"deletion":      {putVersion(kv.Version{Timestamp: 6, Value: []byte("ignored")}), kv.Version{Timestamp: 6}},
		"discarded":     {func(_ *testing.T, s *Session) { s.Put(key, makeVersion(6, "discarded")) }, initial},
		"cleared":       {func(_ *testing.T, s *Session) { s.ClearSpans([]kv.Span{{}}); s.Commit() }, kv.Version{}},
		"imported": {func(t *testing.T, s *Session) {
			requireNoError(t, s.Import(encodeChunk(chunkRow{key: appendVersionKey(nil, key, 6), value: []byte("\x01imported")})))
			s.Commit()
		}, makeVersion(6, "imported")},
	} {
		t.Run(name, func(t *testing.T) {
			store, reader := openTestSession(t, vfs.NewMem())
			reader.Put(key, initial)
			for range 3 {
				version := reader.Get(key, hlc.MaxTimestamp)
				requireEqual(t, "version", version, initial)
				clear(version.Value)
			}
			reader.Commit()
			writer := store.NewSession()
			test.write(t, writer)
			writer.Close()
			requireEqual(t, "version", reader.Get(key, hlc.MaxTimestamp), test.expected)
		})
	}
}

func TestConcurrentSessionsReadTheirOwnWrites(t *testing.T) {
	const keyCount = 8
	store, _ := openTestSession(t, vfs.NewMem())
	var group sync.WaitGroup
	for sessionIndex := range 4 {
		group.Go(func() {
			session := store.NewSession()
			defer session.Close()
			for timestamp := hlc.Timestamp(1); timestamp <= 2000; timestamp++ {
				key := fmt.Appendf(nil, "%d/%d", sessionIndex, timestamp%keyCount)
				session.Put(key, makeVersion(timestamp, string(key)))
				if actual := session.Get(key, hlc.MaxTimestamp); actual.Timestamp != timestamp || string(actual.Value) != string(key) {
					t.Errorf("key=%q has version=%v, expected timestamp=%d", key, actual, timestamp)
					return
				}
				if timestamp%500 == 0 {
					session.ClearSpans([]kv.Span{kv.MakePointSpan(key)})
					if err := store.Flush(); err != nil {
						t.Error(err)
					}
				}
			}
		})
	}
	group.Wait()
}
