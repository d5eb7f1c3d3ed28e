package liveness

import (
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// State is what a Tracker keeps across restarts.
type State struct {
	// Ceiling is above every ceiling that the node granted or used. Its low bits are from makeStoredCeiling.
	Ceiling hlc.Timestamp
	Peers   []PeerRun
	// Contacts may vouch for the node after a restart, except for the groups of Separations.
	Contacts    []kv.NodeID
	Separations []Separation
	// AcceptedDiscontinuityID is the latest wire.Run.DiscontinuityID whose loss an operator has accepted.
	AcceptedDiscontinuityID uint64
	ClockStep               hlc.Step
	// WallClockLead is how far cluster time was behind the node's wall clock.
	WallClockLead time.Duration
	// RunFences are valid only for a run whose wire.Run.DiscontinuityID is FencedDiscontinuityID.
	RunFences             []RunFence
	FencedDiscontinuityID uint64
}

// PeerRun is the latest known run of a peer.
type PeerRun struct {
	Node kv.NodeID
	Run  wire.Run
}

// Code implements codec.Value, for all fields but those of CodeLaterFields.
func (s *State) Code(c *codec.Codec) {
	codec.Fixed(c, &s.Ceiling)
	codec.Slice(c, &s.Peers, func(p *PeerRun, c *codec.Codec) {
		codec.Uint(c, &p.Node)
		p.Run.CodeFirstFormat(c)
	})
	// A log record of the first format ends here.
	if !c.IsDecoding() || len(c.Buffer()) > 0 {
		codec.UintSlice(c, &s.Contacts)
	}
}

// CodeLaterFields is for the end of a log record, because earlier formats lack the fields.
func (s *State) CodeLaterFields(c *codec.Codec) {
	if !c.IsDecoding() || len(c.Buffer()) > 0 {
		codec.Slice(c, &s.Separations, func(separation *Separation, c *codec.Codec) {
			codec.Uint(c, &separation.Contact)
			codec.Uint(c, &separation.Third)
		})
	}
	if !c.IsDecoding() || len(c.Buffer()) > 0 {
		codec.Uint(c, &s.AcceptedDiscontinuityID)
		for index := range s.Peers {
			codec.Uint(c, &s.Peers[index].Run.DiscontinuityID)
		}
	}
	if !c.IsDecoding() || len(c.Buffer()) > 0 {
		wire.CodeClockStep(c, &s.ClockStep)
	}
	if !c.IsDecoding() || len(c.Buffer()) > 0 {
		codec.Int(c, &s.WallClockLead)
	}
	if !c.IsDecoding() || len(c.Buffer()) > 0 {
		codec.Uint(c, &s.FencedDiscontinuityID)
		codec.Slice(c, &s.RunFences, func(fence *RunFence, c *codec.Codec) {
			codec.Uint(c, &fence.Node)
			codec.Uint(c, &fence.DirectoryVersion)
		})
	}
}

// raiseCeiling persists a higher ceiling before the durable one falls short of needed. A lease lapses if that
// sync takes longer than the lead, and on congested disks single syncs take many times as long as the typical one.
func (t *Tracker) raiseCeiling(needed hlc.Timestamp, now time.Duration) {
	needed = needed.Add(max(t.GetSyncWait(t.config.NodeID), t.GetCongestionDelay()))
	if needed.Add(heartbeatInterval) <= t.requestedCeiling {
		return
	}
	t.requestedCeiling = makeStoredCeiling(needed.Add(ceilingStep), t.config.Clock.Peek())
	if t.syncPendingSince == 0 {
		t.syncPendingSince = now
	}
	t.config.Persist(t.GetState())
}

// GetState returns the state to persist.
func (t *Tracker) GetState() *State {
	state := &State{Ceiling: t.requestedCeiling, AcceptedDiscontinuityID: t.acceptedDiscontinuityID, ClockStep: t.getStepAtRestart(), WallClockLead: t.getWallClockLead()}
	state.FencedDiscontinuityID = t.run.DiscontinuityID
	for p := range t.iteratePeers() {
		if run := p.getRun(); run.ID != 0 {
			state.Peers = append(state.Peers, PeerRun{Node: p.id, Run: run})
		}
		if version := p.runFenceVersion.Load(); version != 0 {
			state.RunFences = append(state.RunFences, RunFence{Node: p.id, DirectoryVersion: version})
		}
		if p.isContact {
			state.Contacts = append(state.Contacts, p.id)
		}
		for _, third := range p.thirdNodes {
			state.Separations = append(state.Separations, Separation{Contact: p.id, Third: third})
		}
	}
	return state
}

// ConfirmDurable reports that a state passed to Config.Persist is synced.
func (t *Tracker) ConfirmDurable(state *State, now time.Duration) {
	t.durableCeiling.Store(uint64(max(state.Ceiling, t.GetDurableCeiling())))
	t.markRunsDurable(state)
	t.durableAcceptedID.Store(max(state.AcceptedDiscontinuityID, t.durableAcceptedID.Load()))
	t.syncPendingSince = 0
	if state.Ceiling < t.requestedCeiling {
		t.syncPendingSince = now
	}
}

// isStalled reports whether the disk is too slow for the node to hold leases. A stall that the
// other zones share does not count, because none of their nodes could take the leases.
func (t *Tracker) isStalled(now time.Duration) bool {
	return t.syncPendingSince != 0 && now-t.syncPendingSince > stallTimeout+t.GetSyncWait(t.config.NodeID)+t.lag.peerPeakLag
}

// mustStaySilent reports whether a stalled node sends no heartbeat and no reply, so that its peers treat it as failed.
// A group that lacks another replica needs this one, however slow. So the node then waits for as long as a sync may take.
func (t *Tracker) mustStaySilent(now time.Duration) bool {
	if !t.isStalled(now) {
		return false
	}
	if now-t.syncPendingSince > stallTimeout+2*maxToleratedSync {
		return true
	}
	for p := range t.iteratePeers() {
		if p.replicaCount.Load() > 0 && now-p.heartbeatArrivedAt > suspicionTimeout {
			return false
		}
	}
	return true
}
