package wire

import (
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/clusterversion"
	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
)

func TestScanBoundIsRoundedUpOrOmitted(t *testing.T) {
	timestamp := hlc.MakeTimestamp(1_700_000_000_000_000, 7)
	roundUp := func(offset time.Duration) hlc.Timestamp { return timestamp.Add(offset) | hlc.MaxNodeID }
	for bound, expected := range map[hlc.Timestamp]hlc.Timestamp{
		0:                               0,
		timestamp - 1:                   0,
		timestamp:                       roundUp(0),
		timestamp.Add(time.Second) - 5:  roundUp(time.Second),
		roundUp(time.Second):            roundUp(time.Second),
		timestamp.Add(35 * time.Minute): roundUp(35 * time.Minute),
		timestamp.Add(36 * time.Minute): 0,
	} {
		for _, keepsTimestamp := range []bool{false, true} {
			sent := &Scan{Timestamp: timestamp, IsFresh: true, Bound: bound, KeepsTimestamp: keepsTimestamp, SkipMicroseconds: 9}
			message, err := new(Decoder).DecodeBody(KindScan, clusterversion.Initial, codec.Append(nil, sent))
			scan := message.(*Scan)
			if err != nil || !scan.IsFresh || scan.Bound != expected || scan.KeepsTimestamp != (keepsTimestamp && expected != 0) || scan.SkipMicroseconds != 9 {
				t.Fatalf("error=%v and scan=%+v from sent=%+v, expected bound=%d", err, scan, sent, expected)
			}
			// Earlier releases decode the field with Bool.
			var encoder codec.Codec
			sent.codeFreshness(&encoder)
			var isFresh bool
			decoder := codec.NewDecoder(encoder.Buffer())
			decoder.Bool(&isFresh)
			if decoder.Err() != nil || !isFresh || len(decoder.Buffer()) > 0 {
				t.Fatalf("error=%v, is_fresh=%t and trailing_bytes=%d from sent=%+v", decoder.Err(), isFresh, len(decoder.Buffer()), sent)
			}
		}
	}
}

func TestScanKeepsItsTimestampFromItsSecondRedirect(t *testing.T) {
	original := &Scan{IsFresh: true}
	first := CopyAfterRedirect(original, 5).(*Scan)
	second := CopyAfterRedirect(first, 5).(*Scan)
	if original.Bound != 0 || first.Bound != 5 || first.KeepsTimestamp || second.Bound != 5 || !second.KeepsTimestamp {
		t.Fatalf("original=%+v, first=%+v and second=%+v", original, first, second)
	}
}
