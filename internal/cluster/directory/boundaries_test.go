package directory

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

func makeKeys(texts ...string) (keys [][]byte) {
	for _, text := range texts {
		keys = append(keys, []byte(text))
	}
	return keys
}

// buildSplitDirectory has the fixed boundary "m" between groups 1 and 2, and the others from versions 2 and 3.
func buildSplitDirectory(t *testing.T) *Directory {
	d := buildDirectory(t, Layout{Nodes: makeNodes(3), SplitKeys: makeKeys("m")})
	for _, keys := range [][][]byte{makeKeys("b", "p"), makeKeys("c", "d", "e")} {
		d = d.MakeSuccessor()
		_, err := d.AddBoundaries(BoundaryBySize, keys...)
		testcheck.RequireNoError(t, err)
	}
	return d
}

func TestMergeTakesANewIDAndKeepsTheLeftSplitVersion(t *testing.T) {
	previous := buildSplitDirectory(t)
	d := previous.MakeSuccessor()
	testcheck.RequireNoError(t, d.RemoveBoundaries(makeKeys("d", "c", "p", "d")...))
	if starts := makeKeys("", "b", "e", "m"); !slices.EqualFunc(d.Ranges, starts, func(r Range, start []byte) bool { return bytes.Equal(r.Start, start) }) {
		t.Fatalf("ranges=%+v, expected starts=%q", d.Ranges, starts)
	}
	if merged := d.Ranges[1]; merged.SplitVersion != 2 || merged.ID != previous.LastRangeID+1 || d.Ranges[3].ID != d.LastRangeID || d.Ranges[2].ID != previous.Ranges[4].ID {
		t.Errorf("ranges=%+v, expected split_version=2 at \"b\", and new IDs only for the two merged ranges", d.Ranges)
	}
	applied, err := previous.ApplyChanges([][]byte{d.EncodeChange(previous)})
	if err != nil || !bytes.Equal(applied.EncodeFullChange(), d.EncodeFullChange()) {
		t.Errorf("error=%v directory=%+v, expected %+v", err, applied, d)
	}
}

func TestInvalidMergeIsRejectedAndChangesNothing(t *testing.T) {
	handOver := func(d *Directory, key string, isFinished bool) {
		source := d.FindGroup([]byte(key))
		testcheck.RequireNoError(t, d.RequestHandover(source, 3-source, []int{d.FindRangeIndex([]byte(key))}))
		if isFinished {
			d.FinishHandover(source, kv.HandoverID(d.Version), true)
		}
	}
	for name, test := range map[string]struct {
		prepare func(*Directory)
		key     string
	}{
		"empty key":            {func(*Directory) {}, ""},
		"no boundary":          {func(*Directory) {}, "bb"},
		"boundary of init":     {func(d *Directory) { handOver(d, "m", true) }, "m"},
		"boundary of operator": {func(d *Directory) { _, _ = d.SplitRanges([]byte("d")) }, "d"},
		"two groups":           {func(d *Directory) { handOver(d, "d", true) }, "d"},
		"source of a handover": {func(d *Directory) { handOver(d, "d", false) }, "d"},
		"target of a handover": {func(d *Directory) { handOver(d, "p", false) }, "d"},
	} {
		d := buildSplitDirectory(t).MakeSuccessor()
		test.prepare(d)
		before := codec.Append(nil, d)
		if err := d.RemoveBoundaries(makeKeys("b", test.key)...); err == nil || !bytes.Equal(codec.Append(nil, d), before) {
			t.Errorf("%s: error=%v directory=%+v, expected only an error", name, err, d)
		}
	}
}

// A recovery may run on a node whose directory is older than the record's, and so has finer ranges.
func TestOlderDirectoryFindsTheGroupOfAMergedRangeOrAnOutdatedGeneration(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	coveredCount := 0
	for range 2000 {
		older := generateDirectory(t, random)
		for range 10 {
			older = sampleSuccessor(random, older)
		}
		recorded, key := older, sampleKey(random)
		for range 10 {
			recorded = sampleSuccessor(random, recorded)
		}
		current := sampleSuccessor(random, sampleSuccessor(random, recorded))
		group := older.AppendGroupsSince(nil, key, recorded.Version)[0]
		if current.Groups[group].Generation != older.Groups[group].Generation {
			continue
		}
		span := recorded.GetRangeSpan(recorded.FindRangeIndex(key))
		if first, end := older.FindRangeIndexes(span); end-first > 1 {
			coveredCount++
		}
		for owner, part := range current.SplitSpan(span) {
			if owner != group {
				t.Fatalf("span=%q is in group %d, expected %d", part, owner, group)
			}
		}
	}
	if coveredCount < 20 {
		t.Errorf("merged_range_count=%d, expected at least 20", coveredCount)
	}
}

func TestRepairSeparatesAMisroutedRangeThatHasMerged(t *testing.T) {
	d := buildSplitDirectory(t).MakeSuccessor()
	testcheck.RequireNoError(t, d.RemoveBoundaries(makeKeys("c", "d")...))
	spans := []kv.Span{{Start: []byte("c"), End: []byte("d")}, {Start: []byte("m")}}
	d = d.MakeSuccessor()
	isChanged := d.RepairRoutes([]OwnedSpans{{Group: 2, Spans: spans}})
	for key, expected := range map[string]kv.GroupID{"b": 1, "c": 2, "d": 1} {
		if group := d.FindGroup([]byte(key)); group != expected || !isChanged {
			t.Errorf("key=%q has group=%d and is_changed=%t, expected group=%d", key, group, isChanged, expected)
		}
	}
}
