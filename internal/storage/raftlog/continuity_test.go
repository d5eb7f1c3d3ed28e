package raftlog

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"
)

// machine has a log on the real disk, and directories that stand for /dev/shm and CACHE_DIRECTORY.
type machine struct {
	*testing.T
	path    string
	memory  wordDirectory
	storage hostDirectory
	// runID stands for the store's record of the latest run.
	runID, runCount uint64
	// readFileID and readChangeTime are those of Options.
	readFileID     func(string) uint64
	readChangeTime func(string) int64
}

func newMachine(t *testing.T) *machine {
	m := &machine{T: t, path: t.TempDir()}
	m.storage = hostDirectory{path: t.TempDir(), logPath: m.path, systemPath: m.path, readFileID: ReadFileID}
	m.reboot()
	return m
}

func (m *machine) removeSharedMemory() { m.memory = wordDirectory(m.TempDir()) }

func (m *machine) reboot() {
	m.removeSharedMemory()
	m.storage.bootID++
}

func (m *machine) tryStartLog() (*Log, error) {
	log, err := Open(Options{
		Directory: m.path, SegmentBytes: testSegmentBytes, SharedMemory: m.memory, HostStorage: m.storage, PreviousRunID: m.runID,
		RunInBackground: func(task func()) { task() }, ReadFileID: m.readFileID, ReadChangeTime: m.readChangeTime,
	}, func([]byte) error { return nil })
	requireNoError(m, err)
	requireNoError(m, log.StartRun())
	m.runCount++
	return log, log.RecordRun(m.runID, m.runCount, func() error { m.runID = m.runCount; return nil })
}

func (m *machine) startLog() *Log {
	log, err := m.tryStartLog()
	requireNoError(m, err)
	return log
}

func (m *machine) getRunRecordPath() string {
	paths, err := filepath.Glob(filepath.Join(m.storage.path, "*"))
	requireNoError(m, err)
	return paths[0]
}

// interruptRecordRun cuts the power within RecordRun, before or after the store has the new run.
func (m *machine) interruptRecordRun(isPersisted bool) {
	log := m.startLog()
	m.runCount++
	requireError(m, log.RecordRun(m.runID, m.runCount, func() error { return os.ErrClosed }), os.ErrClosed)
	if requireNoError(m, log.Close()); isPersisted {
		m.runID = m.runCount
	}
	m.reboot()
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
		"kill":                       {func(m *machine) { m.runLog("last", false) }, ContinuityProven},
		"clean stop":                 {func(m *machine) { m.runLog("last", true) }, ContinuityProven},
		"clean stop and reboot":      {func(m *machine) { m.runLog("last", true); m.reboot() }, ContinuityProven},
		"power loss":                 {func(m *machine) { m.runLog("last", false); m.reboot() }, ContinuityUnknown},
		"kill without shared memory": {func(m *machine) { m.runLog("last", false); m.removeSharedMemory() }, ContinuityProven},
		"kill without shared memory or a boot ID": {func(m *machine) {
			m.storage.bootID = 0
			m.runLog("last", false)
			m.removeSharedMemory()
		}, ContinuityUnknown},
		"kill without the run record": {func(m *machine) { m.runLog("last", false); m.storage.path = m.TempDir() }, ContinuityUnrecorded},
		"kill of a run that could keep no record": {func(m *machine) {
			m.storage.systemPath = os.DevNull
			log, err := m.tryStartLog()
			requireError(m, err, ErrNoRunRecord)
			log.Append([]byte("last"))
			_, err = log.Sync()
			requireNoError(m, errors.Join(err, log.Close()))
			m.storage.systemPath = m.path
		}, ContinuityProven},
		"clean stop and another machine":           {func(m *machine) { m.reboot(); m.storage.path = m.TempDir() }, ContinuityUnrecorded},
		"clean stop and the record of another run": {func(m *machine) { m.reboot(); m.runID = 7 }, ContinuityBroken},
		"power loss before the store has the run":  {func(m *machine) { m.interruptRecordRun(false) }, ContinuityUnknown},
		"power loss after the store has the run":   {func(m *machine) { m.interruptRecordRun(true) }, ContinuityUnknown},
		"reboot at another address":                {func(m *machine) { m.reboot(); m.storage.addressHash++ }, ContinuityUnrecorded},
		"new container at another address":         {func(m *machine) { m.removeSharedMemory(); m.storage.addressHash++ }, ContinuityProven},
		"copied run record": {func(m *machine) {
			original := os.DirFS(m.storage.path)
			m.storage.path = m.TempDir()
			requireNoError(m, os.CopyFS(m.storage.path, original))
			m.reboot()
		}, ContinuityUnrecorded},
		"damaged run record": {func(m *machine) {
			content, err := os.ReadFile(m.getRunRecordPath())
			requireNoError(m, err)
			content[8]++ // The boot ID becomes that of the next boot.
			requireNoError(m, os.WriteFile(m.getRunRecordPath(), content, 0o600))
			m.reboot()
		}, ContinuityUnrecorded},
		"run record on the data volume": {func(m *machine) {
			m.storage.systemPath = os.DevNull
			log, err := m.tryStartLog()
			requireError(m, err, ErrNoRunRecord)
			requireNoError(m, errors.Join(log.RecordCleanStop(), log.Close()))
			m.storage.systemPath = m.path
			m.reboot()
		}, ContinuityUnrecorded},
		"failed update of the run record": {func(m *machine) {
			log := m.startLog()
			requireNoError(m, log.runRecord.Close())
			log.Append([]byte("last"))
			_, err := log.Sync()
			requireNoError(m, err)
			requireError(m, log.Close(), os.ErrClosed)
			m.removeSharedMemory()
		}, ContinuityUnrecorded},
		"earlier state of the killed run, without shared memory": {func(m *machine) {
			log := m.startLog()
			restoreFiles := m.saveFiles()
			log.Append([]byte("lost"))
			_, err := log.Sync()
			requireNoError(m, errors.Join(err, log.Close()))
			restoreFiles()
			m.removeSharedMemory()
		}, ContinuityBroken},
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
			m := newMachine(t)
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

// readOnlyStorage keeps the record of an earlier run.
type readOnlyStorage struct{ HostStorage }

func (readOnlyStorage) CreateRecord(uint64, [2]uint64, Position) (RunRecordWriter, error) {
	return nil, os.ErrPermission
}

func TestRunFailsIfTheRecordOfThePreviousRunRemains(t *testing.T) {
	m := newMachine(t)
	log := m.startLog()
	defer log.Close()
	log.hostStorage = readOnlyStorage{m.storage}
	err := log.RecordRun(m.runID, m.runID+1, func() error { return nil })
	if requireError(t, err, os.ErrPermission); errors.Is(err, ErrNoRunRecord) {
		t.Fatalf("err=%v, expected an error that stops the node", err)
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
