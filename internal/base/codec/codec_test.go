package codec

import (
	"encoding/binary"
	"errors"
	"math"
	"reflect"
	"runtime"
	"testing"
)

// sample has a field of every encoding.
type sample struct {
	Small  uint8
	Large  uint64
	Signed int64
	Fixed  uint64
	Flag   bool
	Data   []byte
	Text   string
	Counts []uint32
	Keys   [][]byte
	Option *uint64
	Pairs  [][2]uint64
	Bounds []int64
	Tag    uint8
	Early  uint64
}

func (s *sample) Code(c *Codec) {
	c.Version("sample", 1)
	Uint(c, &s.Small)
	Uint(c, &s.Large)
	Int(c, &s.Signed)
	Fixed(c, &s.Fixed)
	c.Bool(&s.Flag)
	c.Bytes(&s.Data)
	c.String(&s.Text)
	UintSlice(c, &s.Counts)
	c.BytesSlice(&s.Keys)
	Words(c, &s.Pairs)
	Slice(c, &s.Bounds, func(bound *int64, c *Codec) { c.Bound(bound) })
	c.Byte(&s.Tag)
	Below(c, &s.Early, s.Fixed)
	Optional(c, &s.Option, func(value *uint64, c *Codec) { Uint(c, value) })
}

var samples = []*sample{
	{Pairs: [][2]uint64{{1, math.MaxUint64}, {1 << 40, 0}}},
	{},
	{Bounds: []int64{0, 1, -1, math.MinInt64, math.MaxInt64, 1 << 62, 1<<62 - 1, -1 << 62, -1<<62 - 1}, Tag: 0xff, Fixed: 7, Early: 9},
	{Small: 127, Large: 128, Signed: math.MaxInt64, Option: new(uint64(0)), Counts: make([]uint32, maxPreallocatedItems+1)},
	{
		Small: math.MaxUint8, Large: math.MaxUint64, Signed: math.MinInt64, Fixed: math.MaxUint64 - 1, Flag: true,
		Data: []byte("data"), Text: "text", Counts: []uint32{0, math.MaxUint32}, Keys: [][]byte{nil, {0}}, Option: new(uint64(7)),
	},
}

func requireRoundTrip(t *testing.T, original *sample) {
	t.Helper()
	decoded := &sample{}
	if err := Decode(Append(nil, original), decoded); err != nil || !reflect.DeepEqual(decoded, original) {
		t.Fatalf("decoded=%+v error=%v, expected %+v", decoded, err, original)
	}
}

func TestEveryEncodingRoundTrips(t *testing.T) {
	for _, original := range samples {
		requireRoundTrip(t, original)
	}
}

func TestBoundNearZeroOrAnEndOfTheRangeTakesOneByte(t *testing.T) {
	for _, bound := range []int64{-9, 9, math.MinInt64 + 9, math.MaxInt64 - 9} {
		var c Codec
		if c.Bound(&bound); len(c.Buffer()) != 1 {
			t.Errorf("bound=%d has byte_count=%d, expected 1", bound, len(c.Buffer()))
		}
	}
}

func TestMalformedInputIsRejected(t *testing.T) {
	encoded := Append(nil, samples[2])
	inputs := [][]byte{
		append(Append(nil, samples[2]), 0),                                    // trailing byte
		append([]byte{2}, encoded[1:]...),                                     // unknown version
		append(binary.AppendUvarint([]byte{1}, 256), encoded[3:]...),          // overflows uint8
		{1, 0, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 1}, // overflows uint64
	}
	for length := range encoded {
		inputs = append(inputs, encoded[:length])
	}
	for _, input := range inputs {
		if err := Decode(input, &sample{}); !errors.Is(err, ErrMalformed) {
			t.Errorf("input=%x: error=%v, expected ErrMalformed", input, err)
		}
	}
}

func TestAppendToDecodedBytesDoesNotOverwriteTheInput(t *testing.T) {
	input := []byte{1, 'a', 'b'}
	var field []byte
	NewDecoder(input).Bytes(&field)
	if field = append(field, 'x'); string(field) != "ax" || input[2] != 'b' {
		t.Fatalf("field=%q input=%q, expected \"ax\" and an unchanged input", field, input)
	}
}

func TestForgedLengthDoesNotAllocateItsItems(t *testing.T) {
	const length = 1 << 20
	input := append(binary.AppendUvarint(nil, length), make([]byte, length)...)
	var items [][1024]byte
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	Slice(NewDecoder(input), &items, func(_ *[1024]byte, c *Codec) { c.Fail("invalid item") })
	runtime.ReadMemStats(&after)
	if allocated := after.TotalAlloc - before.TotalAlloc; allocated > 4*length {
		t.Fatalf("allocated_bytes=%d for input_bytes=%d", allocated, len(input))
	}
}

func FuzzDecode(f *testing.F) {
	for _, original := range samples {
		f.Add(Append(nil, original))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		if decoded := new(sample); Decode(input, decoded) == nil {
			requireRoundTrip(t, decoded)
		}
	})
}
