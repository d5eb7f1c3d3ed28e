package wire

import (
	"math"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

func TestInconsistentRaftMessageIsRejected(t *testing.T) {
	const sender, receiver kv.ReplicaID = 1, 2
	for name, change := range map[string]func(*Raft){
		"valid":                   func(*Raft) {},
		"another sender":          func(m *Raft) { m.From = 3 },
		"addressed to the sender": func(m *Raft) { m.To = sender },
		"no term":                 func(m *Raft) { m.Term, m.Entries = 0, nil },
		"term that overflows":     func(m *Raft) { m.Term = math.MaxUint64 },
		"index that overflows":    func(m *Raft) { m.Index = math.MaxUint64 },
		"context":                 func(m *Raft) { m.Context = []byte("short") },
		"entry of a later term":   func(m *Raft) { m.Term = 4 },
		"decreasing terms":        func(m *Raft) { m.LogTerm = 6 },
		"unknown entry type":      func(m *Raft) { m.Entries[0].Type = raftpb.EntryConfChange },
	} {
		message := &Raft{Type: uint8(raftpb.MsgApp), From: sender, To: receiver, Term: 7, LogTerm: 5, Entries: []RaftEntry{{Term: 5}}}
		change(message)
		if err := message.Validate(sender.Node()); (err == nil) != (name == "valid") {
			t.Errorf("%s: error=%v", name, err)
		}
	}
}

func TestResponseThatDoesNotFitItsRequestIsRejected(t *testing.T) {
	for _, pair := range [][2]Message{
		{&Read{Keys: make([][]byte, 1)}, &ReadResult{Versions: make([]kv.Version, 2)}},
		{&Scan{}, &ScanResult{Truncated: true}},
		{&Inspect{}, &Outcome{Status: StatusStaging}},
	} {
		if ValidateResponse(pair[0], pair[1]) == nil {
			t.Errorf("request=%T accepted response=%+v", pair[0], pair[1])
		}
	}
}
