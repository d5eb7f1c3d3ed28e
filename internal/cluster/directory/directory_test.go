package directory

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/codec/codectest"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

// sampleKey returns keys that often agree in the 8 bytes of the search prefix, or
// differ only in trailing zeros.
func sampleKey(random *rand.Rand) []byte {
	key := []byte("prefix\x00")[:7*random.IntN(2)]
	for range 1 + random.IntN(3) {
		key = append(key, []byte{0, 1, 0xff}[random.IntN(3)])
	}
	return key
}

func generateDirectory(t testing.TB, random *rand.Rand) *Directory {
	layout := Layout{ClusterID: random.Uint64(), Nodes: makeNodes(3)}
	for range random.IntN(20) {
		layout.SplitKeys = append(layout.SplitKeys, sampleKey(random))
	}
	return buildDirectory(t, layout)
}

func requireRoute(t *testing.T, d *Directory, key []byte) {
	t.Helper()
	expected := 0
	for index, r := range d.Ranges {
		if bytes.Compare(r.Start, key) <= 0 {
			expected = index
		}
	}
	if index := d.FindRangeIndex(key); index != expected {
		t.Fatalf("key=%q in ranges=%v: index=%d, expected %d", key, d.Ranges, index, expected)
	}
	for _, group := range d.Groups {
		isStored := slices.ContainsFunc(d.GetGroupSpans(group.ID), func(span kv.Span) bool { return span.Contains(key) })
		if isStored != (group.ID == d.FindGroup(key)) {
			t.Fatalf("key=%q routes to group=%d, but group=%d has stored=%t", key, d.FindGroup(key), group.ID, isStored)
		}
	}
}

func TestKeyRoutesToTheRangeThatContainsIt(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 200 {
		d := generateDirectory(t, random)
		requireRoute(t, d, nil)
		for range 50 {
			requireRoute(t, d, sampleKey(random))
		}
	}
}

func TestSplitSpanTilesTheSpanWithOnePartPerRange(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 3000 {
		d, span := generateDirectory(t, random), kv.Span{Start: sampleKey(random), End: sampleKey(random)}
		if random.IntN(4) == 0 {
			span.End = nil
		}
		var expected, actual, byGroup []kv.Span
		for _, group := range d.Groups {
			for _, part := range d.ListGroupParts(group.ID, span) {
				if byGroup = append(byGroup, part); group.ID != d.FindGroup(part.Start) {
					t.Fatalf("part=%q is listed for group=%d, expected %d", part, group.ID, d.FindGroup(part.Start))
				}
			}
		}
		slices.SortFunc(byGroup, func(left, right kv.Span) int { return bytes.Compare(left.Start, right.Start) })
		for index := range d.Ranges {
			if part := d.GetRangeSpan(index).Intersect(span); !part.IsEmpty() {
				expected = append(expected, part)
			}
		}
		for group, part := range d.SplitSpan(span) {
			if actual = append(actual, part); group != d.FindGroup(part.Start) {
				t.Fatalf("part=%q has group=%d, expected %d", part, group, d.FindGroup(part.Start))
			}
		}
		if !reflect.DeepEqual(actual, expected) || !reflect.DeepEqual(byGroup, expected) {
			t.Fatalf("span=%q: parts=%q and group_parts=%q, expected %q", span, actual, byGroup, expected)
		}
	}
}

func TestDirectoryRoundTrips(t *testing.T) {
	original, decoded := generateDirectory(t, rand.New(rand.NewPCG(1, 1))).MakeSuccessor(), &Directory{}
	original.Nodes[1].Retired = true
	if err := codec.Decode(codec.Append(nil, original), decoded); err != nil || !reflect.DeepEqual(decoded, original) {
		t.Fatalf("error=%v decoded=%+v, expected %+v", err, decoded, original)
	}
}

func TestInconsistentDirectoryIsRejected(t *testing.T) {
	for name, damage := range map[string]func(*Directory){
		"node ID":          func(d *Directory) { d.Nodes[0].ID = 2 },
		"group ID":         func(d *Directory) { d.Groups[1].ID = 2 },
		"no replica":       func(d *Directory) { d.Groups[1].Replicas = nil },
		"unknown node":     func(d *Directory) { d.Groups[1].Replicas[0] = kv.MakeReplicaID(4, 1) },
		"no range":         func(d *Directory) { d.Ranges = nil },
		"uncovered keys":   func(d *Directory) { d.Ranges = d.Ranges[1:] },
		"system group":     func(d *Directory) { d.Ranges[0].Group = kv.SystemGroupID },
		"unknown group":    func(d *Directory) { d.Ranges[0].Group = kv.GroupID(len(d.Groups)) },
		"duplicate starts": func(d *Directory) { d.Ranges[2].Start = d.Ranges[1].Start },
	} {
		d := buildDirectory(t, Layout{Nodes: makeNodes(3), RangeCount: 3})
		damage(d)
		if err := codec.Decode(codec.Append(nil, d), &Directory{}); !errors.Is(err, codec.ErrMalformed) {
			t.Errorf("%s: error=%v, expected ErrMalformed", name, err)
		}
	}
}

func FuzzDecodeDirectory(f *testing.F) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 4 {
		f.Add(codec.Append(nil, generateDirectory(f, random)), sampleKey(random))
	}
	f.Fuzz(func(t *testing.T, input, key []byte) {
		if d, isAccepted := codectest.CheckDecoder(t, input, func() *Directory { return &Directory{} }); isAccepted {
			requireRoute(t, d, key)
		}
	})
}
