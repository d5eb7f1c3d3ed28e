package command

import (
	"bytes"
	"errors"
	"strings"
	"testing"

	"github.com/lemonfield-pay/parakv/internal/base/clusterversion"
	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

func buildEntry(builder *EntryBuilder, change string) (entry, commands []byte) {
	update := &UpdateDirectory{Change: []byte(change)}
	builder.AddCommand(update)
	return builder.Finish(7), Encode(update, clusterversion.Initial)
}

func TestEntriesAreCompressedWithinLimits(t *testing.T) {
	var builder EntryBuilder
	var decoder EntryDecoder
	randomText := testcheck.MakeRandomText(1, 9000)
	for _, test := range []struct {
		name, change           string
		minPercent, maxPercent int
	}{
		{"partly repeated", randomText + randomText[:3000], 75, 77},
		{"of a few transfers", randomText[:900] + randomText[:300], 75, 77},
		{"padded", strings.Repeat("a", 100_000), 50, 50},
		{"random", randomText, 100, 100},
		{"short", strings.Repeat("a", minCompressedCommandBytes-10), 100, 100},
		{"padded to an odd size", strings.Repeat("a", 10_001), 50, 50},
		{"long", strings.Repeat("a", maxCompressedCommandBytes), 100, 100},
	} {
		entry, expected := buildEntry(&builder, test.change)
		if percent := 100 * (len(entry) - entryHeaderBytes) / len(expected); percent < test.minPercent || percent > test.maxPercent {
			t.Errorf("%s: size_percent=%d, expected %d to %d", test.name, percent, test.minPercent, test.maxPercent)
		}
		if threshold, commands, err := decoder.DecodeEntry(entry); err != nil || threshold != 7 || !bytes.Equal(commands, expected) {
			t.Errorf("%s: error=%v, threshold=%d and command_bytes=%d, expected 7 and the %d original bytes", test.name, err, threshold, len(commands), len(expected))
		}
	}
}

func TestFreezeWithCompressibleKeysIsFound(t *testing.T) {
	var builder EntryBuilder
	builder.AddCommand(&Freeze{ID: 3, Spans: kv.MakeSpanSet([]kv.Span{kv.MakePointSpan(make([]byte, minCompressedCommandBytes))})})
	if freeze := FindFreeze(builder.Finish(7)); freeze == nil || freeze.ID != 3 {
		t.Errorf("freeze=%+v, expected handover_id=3", freeze)
	}
}

func FuzzDecodeEntry(f *testing.F) {
	entry, _ := buildEntry(new(EntryBuilder), strings.Repeat("ab", minCompressedCommandBytes))
	for _, byteCount := range []int{0, entryHeaderBytes, entryHeaderBytes + 4, len(entry) - 1, len(entry)} {
		f.Add(entry[:byteCount])
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		_, commands, err := new(EntryDecoder).DecodeEntry(input)
		if err != nil && !errors.Is(err, codec.ErrMalformed) || len(commands) > maxCompressionRatio*max(len(input)-entryHeaderBytes, 0) {
			t.Fatalf("error=%v and command_bytes=%d for entry_bytes=%d, expected ErrMalformed or at most %d times as many", err, len(commands), len(input), maxCompressionRatio)
		}
	})
}
