package raftlog

import (
	"os"
	"path/filepath"
	"testing"
)

func readUnknownFileID(string) uint64 { return UnknownFileID }

func TestUnknownIdentityProvesNoContinuity(t *testing.T) {
	for name, test := range map[string]struct {
		injectFailure func(*machine)
		expected      Continuity
	}{
		"no failure":                {func(*machine) {}, ContinuityProven},
		"file IDs of the log":       {func(m *machine) { m.readFileID = readUnknownFileID }, ContinuityBroken},
		"change times of the log":   {func(m *machine) { m.readChangeTime = func(string) int64 { return unknownChangeTime } }, ContinuityBroken},
		"file ID of the run record": {func(m *machine) { m.storage.readFileID = readUnknownFileID }, ContinuityUnrecorded},
	} {
		t.Run(name, func(t *testing.T) {
			m := newMachine(t)
			test.injectFailure(m)
			m.runLog("first run", true)
			m.reboot()
			log := m.startLog()
			defer log.Close()
			if actual := log.GetContinuity(); actual != test.expected {
				t.Fatalf("continuity=%d, expected %d", actual, test.expected)
			}
		})
	}
}

func TestLogWithUnknownFileIDsCountsAsCopy(t *testing.T) {
	m := newMachine(t)
	m.readFileID = readUnknownFileID
	log := m.startLog()
	defer log.Close()
	_, isMarkerCopy, err := log.segments.directory.readEndMarker()
	requireNoError(t, err)
	if isSegmentCopy := log.IsCopyOf(log.GetSegmentFile()); !isMarkerCopy || !isSegmentCopy {
		t.Fatalf("is_marker_copy=%t is_segment_copy=%t, expected both to be true", isMarkerCopy, isSegmentCopy)
	}
}

func TestRunRecordWithUnknownFileIDStillSupersedesACopy(t *testing.T) {
	m := newMachine(t)
	m.runLog("first run", true)
	m.runID = 7
	m.storage.readFileID = readUnknownFileID
	log := m.startLog()
	defer log.Close()
	if !log.IsSuperseded() {
		t.Fatal("is_superseded=false, expected true")
	}
}

func TestRunRecordIsRefusedIfTheVolumeOfTheLogIsUnknown(t *testing.T) {
	m := newMachine(t)
	m.storage.logPath = filepath.Join(m.path, "missing")
	_, err := m.storage.CreateRecord(1, [2]uint64{1, 1}, 0)
	requireError(t, err, os.ErrNotExist)
}
