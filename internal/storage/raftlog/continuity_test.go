package raftlog

import (
	"os"
	"path/filepath"
	"testing"
	"time"
)

// machine has a log on the real disk, and a directory that stands for /dev/shm.
type machine struct {
	*testing.T
	path   string
	memory wordDirectory
}

func (m *machine) reboot() { m.memory = wordDirectory(m.TempDir()) }

func (m *machine) startLog() *Log {
	log, err := Open(Options{
		Directory: m.path, SegmentBytes: testSegmentBytes, SharedMemory: m.memory,
		RunInBackground: func(task func()) { task() }, RunAfter: func(time.Duration, func()) {},
	}, func([]byte) error { return nil })
	requireNoError(m, err)
	requireNoError(m, log.StartRun())
	return log
}

// runLog syncs record and ends the run.
func (m *machine) runLog(record string, isStopClean bool) {
	log := m.startLog()
	log.Append([]byte(record))
	_, err := log.Sync()
	if requireNoError(m, err); isStopClean {
		requireNoError(m, log.RecordCleanStop())
	}
	requireNoError(m, log.Close())
}

// saveFiles returns a function that overwrites the log's files in place with their current contents and times.
func (m *machine) saveFiles() (restoreFiles func()) {
	paths, err := filepath.Glob(filepath.Join(m.path, "*"))
	requireNoError(m, err)
	contents, times := map[string][]byte{}, map[string]time.Time{}
	for _, path := range paths {
		info, err := os.Stat(path)
		requireNoError(m, err)
		contents[path], err = os.ReadFile(path)
		requireNoError(m, err)
		times[path] = info.ModTime()
	}
	return func() {
		for _, path := range paths {
			requireNoError(m, os.WriteFile(path, contents[path], 0o600))
			requireNoError(m, os.Chtimes(path, times[path], times[path]))
		}
	}
}

func TestContinuityAfterEachKindOfStop(t *testing.T) {
	for name, test := range map[string]struct {
		run      func(*machine)
		expected Continuity
	}{
		"kill":                  {func(m *machine) { m.runLog("last", false) }, ContinuityProven},
		"clean stop":            {func(m *machine) { m.runLog("last", true) }, ContinuityProven},
		"clean stop and reboot": {func(m *machine) { m.runLog("last", true); m.reboot() }, ContinuityProven},
		"power loss":            {func(m *machine) { m.runLog("last", false); m.reboot() }, ContinuityUnknown},
		"kill before the end of a sync": {func(m *machine) {
			log := m.startLog()
			log.Append([]byte("unreported"))
			write, err := log.StartSync()
			requireNoError(m, err)
			requireNoError(m, write.Execute())
			requireNoError(m, log.Close())
		}, ContinuityProven},
		"failed sync and reboot": {func(m *machine) {
			log := m.startLog()
			log.recordFailure(os.ErrInvalid)
			requireNoError(m, log.RecordCleanStop())
			requireNoError(m, log.Close())
			m.reboot()
		}, ContinuityUnknown},
		"files of a killed run overwritten in place": {func(m *machine) {
			m.runLog("older", false)
			restoreFiles := m.saveFiles()
			m.runLog("lost", false)
			restoreFiles()
		}, ContinuityBroken},
		"files of a clean stop overwritten in place, and reboot": {func(m *machine) {
			restoreFiles := m.saveFiles()
			m.runLog("lost", true)
			restoreFiles()
			m.reboot()
		}, ContinuityBroken},
		"another copy has run to the same position": {func(m *machine) {
			restoreOrigin := m.saveFiles()
			m.runLog("first", false)
			restoreFirst := m.saveFiles()
			restoreOrigin()
			m.runLog("other", false)
			restoreFirst()
		}, ContinuityBroken},
	} {
		t.Run(name, func(t *testing.T) {
			m := &machine{T: t, path: t.TempDir()}
			m.reboot()
			m.runLog("first run", true)
			test.run(m)
			log := m.startLog()
			defer log.Close()
			if actual := log.GetContinuity(); actual != test.expected {
				t.Fatalf("continuity=%d, expected %d", actual, test.expected)
			}
		})
	}
}

func TestHostStorageKeepsTheLatestRunNumberAcrossAReboot(t *testing.T) {
	t.Setenv("CACHE_DIRECTORY", t.TempDir())
	m := &machine{T: t, path: t.TempDir()}
	m.reboot()
	log := m.startLog()
	requireNoError(t, log.RecordRunNumber(3))
	requireNoError(t, log.Close())
	m.reboot()
	log = m.startLog()
	defer log.Close()
	for runNumber, expected := range map[uint64]bool{2: true, 3: true, 4: false} {
		if actual := log.IsRunNumberUsed(runNumber); actual != expected {
			t.Errorf("run_number=%d: is_used=%t, expected %t", runNumber, actual, expected)
		}
	}
}

// startLog never appends to the end marker, as if the kill came before the next entry.
func TestCopyThatLacksTheUnmarkedBatchesOfAKilledRunIsRejected(t *testing.T) {
	for name, test := range map[string]struct {
		hasLaterEntry bool
		expected      error
	}{"current marker": {false, ErrIncompleteCopy}, "older marker": {true, nil}} {
		t.Run(name, func(t *testing.T) {
			m := &machine{T: t, path: t.TempDir()}
			m.reboot()
			log, copyPath := m.startLog(), t.TempDir()
			requireNoError(t, os.CopyFS(copyPath, os.DirFS(m.path)))
			log.Append([]byte("last"))
			_, err := log.Sync()
			if requireNoError(t, err); test.hasLaterEntry {
				requireNoError(t, log.endMarker.appendEntry())
			}
			requireNoError(t, log.Close())
			copied, err := Open(Options{Directory: copyPath, SegmentBytes: testSegmentBytes, SharedMemory: m.memory}, func([]byte) error { return nil })
			if requireError(t, err, test.expected); err == nil {
				requireNoError(t, copied.Close())
			}
		})
	}
}

func TestReplacedSharedWordIgnoresItsPreviousWriter(t *testing.T) {
	memory := wordDirectory(t.TempDir())
	for value := range uint64(2) {
		word, release, err := memory.CreateWord(1, value)
		requireNoError(t, err)
		defer func() {
			word.Store(10 + value)
			requireNoError(t, release())
			if actual, found := memory.ReadWord(1); !found || actual != 11 {
				t.Errorf("word=%d found=%t, expected 11", actual, found)
			}
		}()
	}
}
