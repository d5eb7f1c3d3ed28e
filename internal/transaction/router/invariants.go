package router

import "fmt"

// These checks run if invariants.Enabled is set. The package documentation has R1 and R2.

// checkStartable rejects a call whose handler could run twice, or within Start.
func (r *Router) checkStartable(call *Call) {
	switch {
	case call.id != 0:
		panic(fmt.Sprintf("call_id=%#x to group=%d starts again while it is outstanding", call.id, call.Group))
	case call.Request == nil && !call.NeedsConfirmation && r.IsRouted(call.Group) && (call.Priority == 0 || !r.HasBacklog()):
		panic(fmt.Sprintf("a call without a request starts while group=%d is routed", call.Group))
	}
}

// checkOutstanding rejects a call that has ended, or that is a copy or another router's.
func (r *Router) checkOutstanding(call *Call) {
	if call.id == 0 || r.findCall(call.id) != call {
		panic(fmt.Sprintf("call_id=%#x to group=%d is not outstanding", call.id, call.Group))
	}
}

// checkSlots detects a call that its owner has overwritten or recycled without Cancel.
func (r *Router) checkSlots() {
	freeCount := 0
	for index, slot := range r.slots {
		if slot.call == nil {
			freeCount++
		} else if slot.call.id != slot.id || getSlot(slot.id) != uint32(index) {
			panic(fmt.Sprintf("slot=%d has call_id=%#x, but its call has %#x", index, slot.id, slot.call.id))
		}
	}
	if freeCount != len(r.freeSlots) {
		panic(fmt.Sprintf("empty_slot_count=%d differs from free_slot_count=%d", freeCount, len(r.freeSlots)))
	}
}
