package directory

import "testing"

func TestRestorePartsCountOnlyForTheirRestoreAndPartCount(t *testing.T) {
	current := &Directory{}
	setRestore := func(restoreID uint64, isClosed bool) {
		next, failure := current.SetRestore(restoreID, isClosed, 1)
		if failure != nil {
			t.Fatal(failure)
		}
		current = next
	}
	// An expectedMask of zero is a refusal.
	addParts := func(restoreID uint64, parts RestoreParts, expectedMask uint64) {
		t.Helper()
		next, failure := current.AddRestoreParts(restoreID, parts)
		var mask uint64
		if failure == nil {
			current, mask = next, next.Maintenance.RestoreParts.FinishedMask
		}
		if mask != expectedMask {
			t.Errorf("parts=%+v gave mask=%#b and failure=%v, expected mask=%#b", parts, mask, failure, expectedMask)
		}
	}
	addParts(7, RestoreParts{Count: 3, FinishedMask: 0b001}, 0)
	setRestore(7, true)
	addParts(7, RestoreParts{Count: 3, FinishedMask: 0b1000}, 0)
	addParts(7, RestoreParts{Count: 65, FinishedMask: 0b001}, 0)
	addParts(7, RestoreParts{Count: 3, FinishedMask: 0b001}, 0b001)
	addParts(8, RestoreParts{Count: 3, FinishedMask: 0b010}, 0)
	addParts(7, RestoreParts{Count: 2, FinishedMask: 0b010}, 0)
	// Each process closes the cluster again.
	setRestore(7, true)
	addParts(7, RestoreParts{Count: 3, FinishedMask: 0b100}, 0b101)
	setRestore(7, false)
	addParts(7, RestoreParts{Count: 3, FinishedMask: 0b100}, 0b101)
	addParts(7, RestoreParts{Count: 3, FinishedMask: 0b010}, 0)
	setRestore(8, true)
	addParts(8, RestoreParts{Count: 3, FinishedMask: 0b010}, 0b010)
}
