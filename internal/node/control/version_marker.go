package control

import (
	"sync/atomic"

	"github.com/lemonfield-pay/parakv/internal/base/buildinfo"
	"github.com/lemonfield-pay/parakv/internal/base/clusterversion"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// VersionMarker owns the store's marker, which makes every binary below its version exit before it
// opens the data. A node takes no message and no directory above its marker. So even one that has
// missed a finalization stores nothing that a binary which starts on its disk could not read.
type VersionMarker struct {
	loop      *Loop
	supported clusterversion.Range
	marked    atomic.Uint32
	// waiters is not empty while a marker is being written.
	waiters []func()
}

// OpenVersionMarker fails if a binary with the supported versions cannot run at the version of loop's directory.
// Otherwise it raises the marker to that version, which is the first that a new store gets.
func OpenVersionMarker(loop *Loop, supported clusterversion.Range) (*VersionMarker, error) {
	active := loop.Directory.ActiveVersion
	if err := supported.CheckActive(active); err != nil {
		return nil, err
	}
	marked, err := loop.Store.ReadClusterVersion()
	if err == nil && marked < active {
		err = loop.Store.MarkClusterVersion(active)
	}
	m := &VersionMarker{loop: loop, supported: supported}
	m.marked.Store(uint32(max(marked, active)))
	return m, err
}

func (m *VersionMarker) getMarked() clusterversion.Version {
	return clusterversion.Version(m.marked.Load())
}

// AdmitVersion reports whether the node may take data of a finalized version. If not, it
// starts to raise the marker, and the caller drops the data. Any goroutine may call it.
func (m *VersionMarker) AdmitVersion(version clusterversion.Version) bool {
	if version <= m.getMarked() {
		return true
	}
	m.loop.Post(func() {
		if len(m.waiters) == 0 {
			m.RaiseMarker(version, func() {})
		}
	})
	return false
}

// RaiseMarker calls done once the marker is durably at or above version, or at once if the binary lacks that version.
func (m *VersionMarker) RaiseMarker(version clusterversion.Version, done func()) {
	if version <= m.getMarked() || version > m.supported.Max {
		done()
		return
	}
	m.waiters = append(m.waiters, func() { m.RaiseMarker(version, done) })
	if len(m.waiters) > 1 {
		return
	}
	m.loop.RunDiskTask(func() error { return m.loop.Store.MarkClusterVersion(version) }, func() {
		m.marked.Store(uint32(version))
		m.loop.Logger.Info("earlier releases can no longer open this data directory", "cluster_version", version)
		waiters := m.waiters
		m.waiters = nil
		for _, waiter := range waiters {
			waiter()
		}
	})
}

// AddToReport sets the versions of the binary, the store and the directory.
func (m *VersionMarker) AddToReport(report *wire.VersionReport) {
	report.Release, report.Supported = buildinfo.GetVersion(), m.supported
	report.Marked, report.Active = m.getMarked(), m.loop.Directory.ActiveVersion
}
