package hashtable

import (
	"math/rand/v2"
	"testing"
)

func TestTableEqualsAMapWhileItGrowsAndShrinks(t *testing.T) {
	// The second function makes every eight keys collide.
	for _, hashKey := range []func(uint64) uint64{
		func(key uint64) uint64 { return key * 0x9e3779b97f4a7c15 },
		func(key uint64) uint64 { return key / 8 * 0x9e3779b97f4a7c15 },
	} {
		random := rand.New(rand.NewPCG(1, 1))
		var table Table[uint64]
		model, keys := map[uint64]bool{}, make([]uint64, 2000)
		for step := range 200_000 {
			key, isGrowing := random.Uint64N(uint64(len(keys))), step/25_000%2 == 0
			matches := func(value *uint64) bool { return *value == key }
			if isFound := table.Find(hashKey(key), matches) != nil; isFound != model[key] || table.Count() != len(model) {
				t.Fatalf("step=%d: key=%d has found=%t with count=%d, expected %t and %d", step, key, isFound, table.Count(), model[key], len(model))
			}
			if !isGrowing {
				table.Delete(hashKey(key), &keys[key])
				delete(model, key)
			} else if !model[key] {
				keys[key] = key
				table.Insert(hashKey(key), &keys[key])
				model[key] = true
			}
		}
		if len(table.slots) > 8*minSlotCount {
			t.Errorf("slot_count=%d after all keys were deleted", len(table.slots))
		}
	}
}
