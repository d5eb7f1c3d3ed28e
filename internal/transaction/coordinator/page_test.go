package coordinator

import (
	"bytes"
	"math"
	"slices"
	"testing"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

func encodeToken(timestamp hlc.Timestamp, lastKey string, reverse bool) []byte {
	return (&page{timestamp: timestamp, reverse: reverse, lastKey: []byte(lastKey)}).toResponse().NextPageToken
}

func makeScanRequest(token []byte, reverse bool) *parakvv1.ScanRequest {
	return &parakvv1.ScanRequest{Span: &parakvv1.Span{Start: []byte("b"), End: []byte("x")}, Reverse: reverse, PageToken: token}
}

func TestPageTokenPinsTheTimestampAndResumesAfterItsKey(t *testing.T) {
	for reverse, expected := range map[bool][2]string{false: {"m\x00", "x"}, true: {"b", "m"}} {
		token := (&page{timestamp: 7, reverse: reverse, lastKey: []byte("m")}).toResponse().NextPageToken
		p, failure := newPage(makeScanRequest(token, reverse))
		if failure != nil || p.timestamp != 7 || [2]string{string(p.span.Start), string(p.span.End)} != expected {
			t.Errorf("reverse=%t: page=%+v error=%v, expected timestamp=7 and span=%q", reverse, p, failure, expected)
		}
	}
}

func TestForeignPageTokenIsRejected(t *testing.T) {
	otherTimestamp := makeScanRequest(encodeToken(7, "m", false), false)
	otherTimestamp.ReadTimestamp = 8
	for name, request := range map[string]*parakvv1.ScanRequest{
		"malformed":        makeScanRequest([]byte("token"), false),
		"no timestamp":     makeScanRequest(encodeToken(0, "m", false), false),
		"key outside span": makeScanRequest(encodeToken(7, "x", false), false),
		"empty key":        {Reverse: true, PageToken: encodeToken(7, "", true)},
		"forward token":    makeScanRequest(encodeToken(7, "m", false), true),
		"reverse token":    makeScanRequest(encodeToken(7, "m", true), false),
		"other timestamp":  otherTimestamp,
	} {
		if _, failure := newPage(request); failure.GetReason() != reasonInvalid {
			t.Errorf("%s: error=%v, expected an invalid argument", name, failure)
		}
	}
}

func TestDamagedPageTokenIsRejected(t *testing.T) {
	token := encodeToken(7, "merchant", false)
	for offset := range token {
		damagedTokens := [][]byte{token[:max(offset, 1)]}
		for mask := 1; mask <= math.MaxUint8; mask++ {
			damagedTokens = append(damagedTokens, slices.Concat(token[:offset], []byte{token[offset] ^ byte(mask)}, token[offset+1:]))
		}
		for _, damaged := range damagedTokens {
			if _, failure := newPage(makeScanRequest(damaged, false)); failure.GetReason() != reasonInvalid {
				t.Fatalf("token=%x has error=%v, expected an invalid argument", damaged, failure)
			}
		}
	}
}

func TestPageTokensOfEveryVersionDecode(t *testing.T) {
	for _, token := range []string{"\x02\x07\x00\x00\x00\x00\x00\x00\x00\x00\x01\x6d", "\x03\x07\x00\x00\x00\x00\x00\x00\x00\x00\x01\x6d\x0f\x68\x2d\xb8"} {
		if p, failure := newPage(makeScanRequest([]byte(token), false)); failure != nil || p.timestamp != 7 || string(p.span.Start) != "m\x00" {
			t.Errorf("token=%x has page=%+v error=%v, expected timestamp=7 after key m", token, p, failure)
		}
	}
}

func FuzzPageToken(f *testing.F) {
	f.Add(encodeToken(7, "m", false), false)
	f.Add(encodeToken(7, "b", true), true)
	f.Fuzz(func(t *testing.T, token []byte, reverse bool) {
		request := makeScanRequest(token, reverse)
		p, failure := newPage(request)
		if failure != nil {
			if failure.Reason != reasonInvalid {
				t.Fatalf("error=%v, expected an invalid argument", failure)
			}
			return
		}
		within := p.span.Intersect(kv.Span{Start: request.Span.Start, End: request.Span.End})
		if !bytes.Equal(within.Start, p.span.Start) || !bytes.Equal(within.End, p.span.End) || (len(token) > 0 && p.timestamp == 0) {
			t.Fatalf("page=%+v leaves the span of request=%v or has no timestamp", p, request)
		}
	})
}

func TestPageTakesNoRowOutOfOrder(t *testing.T) {
	p := &page{reverse: true, maxRowCount: 20}
	p.add(wire.Row{Key: []byte("a")})
	testcheck.CheckPanicText(t, func() { p.add(wire.Row{Key: []byte("b")}) }, "found key=62 after previous_key=61")
}
