package leaseholder

import (
	"bytes"
	"cmp"

	"github.com/tidwall/btree"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/transaction/locktable"
)

// waitingWrite is a key that a waiting Prepare changes.
type waitingWrite struct {
	key     []byte
	serial  uint64
	request *request
}

// waitingWrites sorts the writes of the waiting Prepares by key. The zero value is empty.
type waitingWrites struct {
	tree       *btree.BTreeG[waitingWrite]
	lastSerial uint64
}

func visitWrites(r *request, visit func(waitingWrite) (waitingWrite, bool)) {
	if prepare, isPrepare := r.body.(*wire.Prepare); isPrepare {
		for index := range prepare.Writes {
			if write := &prepare.Writes[index]; write.Effect != kv.EffectNone {
				visit(waitingWrite{key: write.Key, serial: r.serial, request: r})
			}
		}
	}
}

func (w *waitingWrites) addRequest(r *request) {
	if w.tree == nil {
		w.tree = btree.NewBTreeGOptions(func(left, right waitingWrite) bool {
			return cmp.Or(bytes.Compare(left.key, right.key), cmp.Compare(left.serial, right.serial)) < 0
		}, btree.Options{NoLocks: true})
	}
	w.lastSerial++
	r.serial = w.lastSerial
	visitWrites(r, w.tree.Set)
}

func (w *waitingWrites) removeRequest(r *request) { visitWrites(r, w.tree.Delete) }

// blockOnOlderWriter queues a Prepare that locks spans behind an older transaction
// that waits to write in them. Otherwise the retries of the transactions that the
// writer wounds would take new span locks faster than it can remove them.
func (l *Leaseholder) blockOnOlderWriter(r *request, spans []kv.Span) bool {
	var older waitingWrite
	for index := 0; index < len(spans) && older.request == nil && l.waitingWrites.tree != nil; index++ {
		l.waitingWrites.tree.Ascend(waitingWrite{key: spans[index].Start}, func(write waitingWrite) bool {
			if !spans[index].Contains(write.key) {
				return false
			}
			if write.request.Owner.Transaction.Precedes(&r.Owner.Transaction) && !l.isBlockedByStalledLock(write.request) {
				older = write
			}
			return older.request == nil
		})
	}
	if older.request != nil {
		l.block(r, older.request.Owner, older.key, noClaim)
	}
	return older.request != nil
}

func (l *Leaseholder) isBlockedByStalledLock(r *request) bool {
	blocker := r.GetBlocker()
	if blocker == nil {
		return false
	}
	p := l.findParticipant(blocker.Transaction.ID)
	return p != nil && p.CountLocks() > 0 && l.Context.Now-p.since > locktable.StalledLockAge
}
