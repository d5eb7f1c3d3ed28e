package directory

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

// sampleSuccessor makes a few random edits, of which some are rejected.
func sampleSuccessor(random *rand.Rand, current *Directory) *Directory {
	next := current.MakeSuccessor()
	for range random.IntN(4) {
		group, other := kv.GroupID(random.IntN(len(next.Groups))), kv.GroupID(random.IntN(len(next.Groups)))
		switch pending := next.FindHandover(group); random.IntN(10) {
		case 0:
			_, _ = next.SplitRanges(sampleKey(random), sampleKey(random))
		case 4:
			_, _ = next.AddBoundaries(BoundaryBySize+BoundaryOrigin(random.IntN(2)), sampleKey(random), sampleKey(random), sampleKey(random))
		case 5, 6:
			_ = next.RemoveBoundaries(sampleMergeKeys(random, next)...)
		case 1:
			_, _ = next.AddGroup([]kv.NodeID{3, 1, 2}, random.Uint32())
		case 2:
			_ = next.RemoveGroup(group)
		case 3:
			next.Nodes[random.IntN(len(next.Nodes))].DrainedIncarnation = random.Uint32()
		default:
			if indexes := slices.Collect(next.IterateRangeIndexes(group)); pending == nil {
				_ = next.RequestHandover(group, other, indexes[random.IntN(len(indexes)+1):])
			} else {
				next.FinishHandover(group, pending.ID, random.IntN(4) > 0)
			}
		}
	}
	return next
}

// sampleMergeKeys returns about half of the boundaries that d permits to remove.
func sampleMergeKeys(random *rand.Rand, d *Directory) (keys [][]byte) {
	for index := range d.Ranges {
		if d.CheckMerge(index) == nil && random.IntN(2) == 0 {
			keys = append(keys, d.Ranges[index].Start)
		}
	}
	return keys
}

func TestChangeLogBringsEveryEarlierVersionUpToDate(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	versions := []*Directory{generateDirectory(t, random)}
	encodings := [][]byte{codec.Append(nil, versions[0])}
	var log ChangeLog
	for range 2*fullChangeInterval + 10 {
		current := versions[len(versions)-1]
		next := sampleSuccessor(random, current)
		if _, isAppended := log.AppendChange(next.EncodeChange(current)); !isAppended || len(log.ListChangesSince(0)) > fullChangeInterval {
			t.Fatalf("version=%d: appended=%t change_count=%d", next.Version, isAppended, len(log.ListChangesSince(0)))
		}
		stale := versions[random.IntN(len(versions))]
		versions, encodings = append(versions, next), append(encodings, codec.Append(nil, next))
		updated, err := stale.ApplyChanges(log.ListChangesSince(stale.Version))
		if err != nil || !bytes.Equal(codec.Append(nil, updated), encodings[len(encodings)-1]) {
			t.Fatalf("from version=%d: error=%v directory=%+v, expected %+v", stale.Version, err, updated, next)
		}
		requireRoute(t, updated, sampleKey(random))
		requireRoute(t, next, sampleKey(random))
	}
	for index, d := range versions {
		if !bytes.Equal(codec.Append(nil, d), encodings[index]) {
			t.Fatalf("version=%d was changed after its publication", d.Version)
		}
	}
}

func TestChangeAfterAGapIsIgnored(t *testing.T) {
	first := buildDirectory(t, Layout{Nodes: makeNodes(3)})
	second := first.MakeSuccessor()
	change := second.MakeSuccessor().EncodeChange(second)
	_, isAppended := new(ChangeLog).AppendChange(change)
	if updated, err := first.ApplyChanges([][]byte{change}); updated != first || err != nil || isAppended {
		t.Fatalf("directory=%+v error=%v appended=%t, expected no effect", updated, err, isAppended)
	}
}

func hasOldBoundary(d *Directory, key []byte, version uint64) bool {
	boundary := d.FindBoundary(key)
	return boundary != nil && boundary.SplitVersion <= version
}

func TestGroupsSinceAVersionCoverTheRangeOfThatVersion(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 300 {
		earlier := sampleSuccessor(random, generateDirectory(t, random))
		later, key := earlier, sampleKey(random)
		for range 40 {
			later = sampleSuccessor(random, later)
		}
		// Only a merge widens the range, up to the nearest boundaries that have existed throughout.
		span := earlier.GetRangeSpan(earlier.FindRangeIndex(key))
		for len(span.Start) > 0 && !hasOldBoundary(later, span.Start, earlier.Version) {
			span.Start = earlier.Ranges[earlier.FindRangeIndex(span.Start)-1].Start
		}
		for len(span.End) > 0 && !hasOldBoundary(later, span.End, earlier.Version) {
			span.End = earlier.GetRangeSpan(earlier.FindRangeIndex(span.End)).End
		}
		var expected []kv.GroupID
		for group := range later.SplitSpan(span) {
			expected = append(expected, group)
		}
		if actual := later.AppendGroupsSince(nil, key, earlier.Version); !slices.Equal(actual, expected) {
			t.Fatalf("key=%q: groups=%v, expected %v", key, actual, expected)
		}
	}
}

func TestInvalidEditIsRejectedAndChangesNothing(t *testing.T) {
	// Groups 1 to 3 share their nodes, group 4 is on others, and group g has range g-1.
	for name, edit := range map[string]func(*Directory) error{
		"empty split key":  func(d *Directory) error { _, err := d.SplitRanges([]byte("a"), nil); return err },
		"two zones":        func(d *Directory) error { _, err := d.AddGroup([]kv.NodeID{1, 2, 4}, 0); return err },
		"unknown node":     func(d *Directory) error { _, err := d.AddGroup([]kv.NodeID{1, 2, 9}, 0); return err },
		"group with range": func(d *Directory) error { return d.RemoveGroup(1) },
		"system group":     func(d *Directory) error { return d.RemoveGroup(kv.SystemGroupID) },
		"other nodes":      func(d *Directory) error { return d.RequestHandover(1, 4, []int{0}) },
		"same group":       func(d *Directory) error { return d.RequestHandover(1, 1, []int{0}) },
		"foreign range":    func(d *Directory) error { return d.RequestHandover(1, 2, []int{1}) },
		"no range":         func(d *Directory) error { return d.RequestHandover(1, 2, nil) },
		"pending handover": func(d *Directory) error { return d.RequestHandover(4, 5, []int{3}) },
	} {
		d := buildDirectory(t, Layout{Nodes: makeNodes(6), RangeCount: 6}).MakeSuccessor()
		if err := d.RequestHandover(5, 6, []int{4}); err != nil {
			t.Fatal(err)
		}
		before := codec.Append(nil, d)
		if err := edit(d); err == nil || !bytes.Equal(codec.Append(nil, d), before) {
			t.Errorf("%s: error=%v directory=%+v, expected only an error", name, err, d)
		}
	}
}

func FuzzApplyChange(f *testing.F) {
	random := rand.New(rand.NewPCG(1, 1))
	current := generateDirectory(f, random)
	f.Add(current.MakeSuccessor().EncodeFullChange(), sampleKey(random))
	for range 8 {
		f.Add(sampleSuccessor(random, current).EncodeChange(current), sampleKey(random))
	}
	f.Fuzz(func(t *testing.T, change, key []byte) {
		if next, err := current.ApplyChanges([][]byte{change}); err == nil {
			requireRoute(t, next, key)
			for _, h := range next.Handovers {
				requireRoute(t, next.AmendRoutes(h.Source, h.ID), key)
			}
		}
	})
}

// BenchmarkSplitInLargeDirectory times what each node does for one change.
func BenchmarkSplitInLargeDirectory(b *testing.B) {
	current := buildDirectory(b, Layout{Nodes: makeNodes(150), RangeCount: 100_000})
	next := current.MakeSuccessor()
	if _, err := next.SplitRanges([]byte("key")); err != nil {
		b.Fatal(err)
	}
	change := next.EncodeChange(current)
	for b.Loop() {
		if _, err := current.ApplyChanges([][]byte{change}); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(len(change)), "change_bytes")
	b.ReportMetric(float64(len(next.EncodeFullChange())), "full_bytes")
}
