package continuous

import (
	"bytes"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/admin/backup"
	"github.com/lemonfield-pay/parakv/internal/admin/objectstore"
	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

func makeSampleDraft() *draft {
	d := newDraft(7, 1, 10)
	d.configurations = []timedConfiguration{{11, backup.Configuration{ExpiryRules: []backup.ExpiryRule{{Prefix: []byte("a"), AgeMicroseconds: 5}}}}}
	d.appendEvent(&client.ChangeEvent{Timestamp: 12, Changes: []client.Change{{Key: []byte("a"), Value: []byte("1")}, {Key: []byte("b")}}})
	d.appendEvent(&client.ChangeEvent{Timestamp: 13, Changes: []client.Change{{Key: []byte("a"), IsDeleted: true}}, DeletionCause: client.DeletedByExpiry})
	d.appendEvent(&client.ChangeEvent{Timestamp: 20})
	return d
}

func encodeSampleManifest(t testing.TB) []byte {
	m := &manifest{FormatVersion: formatVersion, BackupID: 7, RecoveryPoint: 10, NextSegment: 1}
	m.addSnapshot()
	m.addRun(9)
	m.Snapshots[0].BackupID, m.RecoveryPoint, m.NextSegment = 8, 20, 2
	text, err := objectstore.EncodeDocument(m, maxManifestBytes)
	testcheck.RequireNoError(t, err)
	return text
}

func TestEveryTruncationAndChangedByteIsRejected(t *testing.T) {
	for name, format := range map[string]struct {
		valid  []byte
		decode func([]byte) error
	}{
		"segment":  {makeSampleDraft().encodeSegment(), func(content []byte) error { _, err := decodeSegment(content); return err }},
		"manifest": {encodeSampleManifest(t), func(content []byte) error { _, err := decodeManifest(content); return err }},
	} {
		testcheck.RequireNoError(t, format.decode(format.valid))
		for offset := range format.valid {
			changed := bytes.Clone(format.valid)
			changed[offset] ^= 1
			if format.decode(changed) == nil || format.decode(format.valid[:offset]) == nil {
				t.Errorf("the %s is accepted with a change or its end at offset=%d", name, offset)
			}
		}
	}
}

func FuzzDecodeSegment(f *testing.F) {
	sample := makeSampleDraft()
	f.Add(append(codec.Append(nil, sample), sample.transactions.Buffer()...))
	f.Fuzz(func(t *testing.T, body []byte) {
		_, _ = decodeSegment(body) // It must not panic.
		decoded, err := decodeSegment(sealSegment(backup.AppendCompressed(nil, body)))
		if err != nil {
			return
		}
		again := &draft{segmentHeader: decoded.segmentHeader}
		for index := range decoded.transactions {
			again.appendEvent(&decoded.transactions[index])
		}
		redecoded, err := decodeSegment(again.encodeSegment())
		if err != nil || !reflect.DeepEqual(redecoded.transactions, decoded.transactions) || redecoded.through != decoded.through {
			t.Fatalf("an accepted segment changes when it is encoded again: error=%v", err)
		}
	})
}

func FuzzDecodeManifest(f *testing.F) {
	valid := encodeSampleManifest(f)
	f.Add(valid[:len(valid)-len(objectstore.AppendChecksum(nil))])
	f.Add([]byte(`{"format_version":1,"position":"1","target":"2","limit":"0"}`))
	f.Fuzz(func(t *testing.T, body []byte) {
		_, _ = decodeProgress(body) // It must not panic.
		m, err := decodeManifest(objectstore.AppendChecksum(slices.Clip(body)))
		if err != nil {
			return
		}
		_, _ = m.selectSnapshot(0, m.RecoveryPoint)
		m.addRun(1)
		m.removeFirstSnapshots(m.countExpiredSnapshots(m.RecoveryPoint, time.Second))
		testcheck.RequireNoError(t, m.validate())
	})
}

func TestRandomEditsKeepTheManifestValidAndTheRetentionRestorable(t *testing.T) {
	const retention = 10 * time.Second
	random, now := rand.New(rand.NewPCG(3, 4)), time.Unix(1e9, 0)
	makeTimestamp := func(instant time.Time) client.Timestamp {
		timestamp, err := client.MakeTimestamp(instant)
		testcheck.RequireNoError(t, err)
		return timestamp
	}
	m := &manifest{BackupID: 1, RecoveryPoint: makeTimestamp(now), NextSegment: 1}
	m.addSnapshot()
	m.addRun(1)
	runBySegment, firstRestorable := map[uint64]backup.ID{}, client.Timestamp(math.MaxUint64)
	for step := range backup.ID(5000) {
		switch last := m.getLastSnapshot(); random.IntN(6) {
		case 0:
			m.addRun(step + 2)
		case 1:
			if last.Timestamp < m.RecoveryPoint {
				m.addSnapshot()
			}
		case 2:
			last.BackupID, firstRestorable = step+1, min(firstRestorable, last.Timestamp)
		case 3:
			m.removeFirstSnapshots(m.countExpiredSnapshots(m.RecoveryPoint, retention))
		default:
			now, runBySegment[m.NextSegment] = now.Add(time.Second), m.getLastRun().ID
			m.NextSegment, m.RecoveryPoint = m.NextSegment+1, makeTimestamp(now)
		}
		testcheck.RequireNoError(t, m.validate())
		if earliest := max(firstRestorable, makeTimestamp(now.Add(-retention))); earliest <= m.RecoveryPoint {
			testcheck.RequireNoError(t, m.checkRestorable(earliest))
		}
		for number := m.getFirstSegment(); number < m.NextSegment; number++ {
			if id := m.Runs[m.findRunIndex(number)].ID; id != runBySegment[number] {
				t.Fatalf("segment=%d has run_id=%v, expected %v", number, id, runBySegment[number])
			}
		}
	}
	if len(m.Snapshots) > 30 || len(m.Runs) > 60 {
		t.Errorf("snapshot_count=%d run_count=%d, expected the manifest to be pruned", len(m.Snapshots), len(m.Runs))
	}
}

func TestAgeGrowsDuringAStallAlthoughTheClusterTimeIsAhead(t *testing.T) {
	gauge := NewAgeGauge("age_seconds", "")
	if age := gauge.getAgeSeconds(time.Now()); !math.IsInf(age, 1) {
		t.Errorf("age=%v without a timestamp, expected +Inf", age)
	}
	for offset, expectedAge := range map[time.Duration]float64{time.Hour: 60, -time.Hour: 3660} {
		timestamp, err := client.MakeTimestamp(time.Now().Add(offset))
		testcheck.RequireNoError(t, err)
		gauge.SetTimestamp(timestamp)
		if age := gauge.getAgeSeconds(time.Now().Add(time.Minute)); age < expectedAge {
			t.Errorf("age=%v with clock_offset=%v, expected at least %v", age, offset, expectedAge)
		}
	}
}
