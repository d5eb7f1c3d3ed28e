package directory

import (
	"errors"
	"testing"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

func TestDirectoriesDivergeOnlyBeyondAnAbandonment(t *testing.T) {
	root := buildDirectory(t, Layout{Nodes: makeNodes(6)})
	history := []*Directory{root}
	var lost []*Directory
	for _, historyID := range []uint64{7, 9} {
		last := history[len(history)-1]
		recorded := last.RecordAbandonment([]kv.NodeID{1}, historyID)
		history, lost = append(history, recorded, recorded.MakeSuccessor()), append(lost, last.MakeSuccessor())
	}
	for _, first := range history {
		for _, second := range history {
			_, err := first.ApplyChanges([][]byte{second.EncodeFullChange()})
			if first.DivergesFrom(second.Version, second.GetHistoryID(second.Version)) || err != nil {
				t.Errorf("version=%d diverges from version=%d of its history, error=%v", first.Version, second.Version, err)
			}
		}
	}
	latest := history[len(history)-1]
	for _, branch := range lost {
		for range len(history) {
			earlier, later := branch, latest
			if branch.Version > latest.Version {
				earlier, later = latest, branch
			}
			if !latest.DivergesFrom(branch.Version, branch.GetHistoryID(branch.Version)) {
				t.Errorf("the lost version=%d does not diverge", branch.Version)
			}
			if _, err := earlier.ApplyChanges([][]byte{later.MakeSuccessor().EncodeFullChange()}); !errors.Is(err, ErrDivergentHistory) {
				t.Errorf("lost version=%d: error=%v, expected %v", branch.Version, err, ErrDivergentHistory)
			}
			branch = branch.MakeSuccessor()
		}
	}
}

func TestChangeThatRevertsAFinalFactIsRefused(t *testing.T) {
	for name, edit := range map[string]func(*Directory){
		"join":          func(d *Directory) { d.Nodes = append(d.Nodes, Node{ID: 4}) },
		"store":         func(d *Directory) { d.Nodes[0].StoreID++ },
		"retirement":    func(d *Directory) { d.Nodes[0].Retired = true },
		"handover":      func(d *Directory) { d.Groups[1].Generation = 2 },
		"group removal": func(d *Directory) { d.Groups[1].Replicas = nil },
	} {
		root := buildDirectory(t, Layout{Nodes: makeNodes(3)})
		cached := root.MakeSuccessor()
		edit(cached)
		if _, err := cached.ApplyChanges([][]byte{root.MakeSuccessor().MakeSuccessor().EncodeFullChange()}); !errors.Is(err, ErrDivergentHistory) {
			t.Errorf("%s: error=%v, expected %v", name, err, ErrDivergentHistory)
		}
	}
}

func TestDateCoversOnlyTheEarlierRecordsWithoutATime(t *testing.T) {
	const oddHistoryID = 7
	d := buildDirectory(t, Layout{Nodes: makeNodes(6)})
	d = d.RecordAbandonment([]kv.NodeID{1}, MakeHistoryID(hlc.MakeTimestamp(1000, 0), 0))
	for _, node := range []kv.NodeID{2, 3} {
		if d.DateAbandonments(hlc.MakeTimestamp(9000, 0)) != nil {
			t.Fatalf("version=%d is dated again", d.Version)
		}
		recorded, now := d.RecordAbandonment([]kv.NodeID{node}, oddHistoryID+2*uint64(node)), hlc.MakeTimestamp(1000*uint64(node), 0)
		if recorded.HasAbandonmentTime(node) || !recorded.HasAbandonmentTime(node-1) {
			t.Fatalf("expected a time for node_id=%d, and none for node_id=%d", node-1, node)
		}
		var err error
		d, err = recorded.ApplyChanges([][]byte{recorded.DateAbandonments(now).EncodeChange(recorded)})
		if err != nil || !d.HasAbandonmentTime(node) || d.GetAbandonmentTime() != now {
			t.Fatalf("error=%v, expected abandonment_time=%d for node_id=%d", err, now, node)
		}
	}
}
