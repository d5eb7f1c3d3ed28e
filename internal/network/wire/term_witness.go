package wire

import (
	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

func init() {
	register[TermQuery]()
	register[TermReport]()
}

// TermWitness describes a follower that makes a quorum with its leader. The leader of a group states
// one in its response to a fresh Read, and the follower in a TermReport. If both state the same one after
// the read began, no later term had a leader when it began. The zero value is none.
type TermWitness struct {
	Voter kv.ReplicaID
	Term  uint64
	// Each side states its own run, and the one of the other that it has accepted. The
	// frozen original of a copied disk has a run that the copy's peers no longer accept.
	VoterRunID, LeaderRunID uint64
}

// Code implements codec.Value.
func (w *TermWitness) Code(c *codec.Codec) {
	codec.Uint(c, &w.Voter)
	codec.Uint(c, &w.Term)
	codec.Uint(c, &w.VoterRunID)
	codec.Uint(c, &w.LeaderRunID)
}

// TermQuery asks Voter for a TermReport about the replica on Leader. Envelope.CallID is that of the
// fresh Read that it confirms. A replica that may have forgotten a vote does not respond.
type TermQuery struct {
	Voter  kv.ReplicaID
	Leader kv.NodeID
}

func (*TermQuery) GetKind() Kind { return KindTermQuery }

func (m *TermQuery) Code(c *codec.Codec) {
	codec.Uint(c, &m.Voter)
	codec.Uint(c, &m.Leader)
}

// TermReport responds to a TermQuery.
type TermReport struct{ TermWitness }

func (*TermReport) GetKind() Kind { return KindTermReport }
