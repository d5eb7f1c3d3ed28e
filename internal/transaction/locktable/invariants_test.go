//go:build invariants

package locktable

import (
	"testing"

	"github.com/lemonfield-pay/parakv/internal/base/int128"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

func TestBrokenInvariantPanics(t *testing.T) {
	add := &kv.Write{Key: []byte("key"), Effect: kv.EffectAdd, Delta: int128.FromInt64(1), Maximum: int128.FromInt64(100)}
	for expected, breakInvariant := range map[string]func(table *Table, holder, other *Owner){
		"mode=2 and mode=3":        func(table *Table, _, other *Owner) { table.Reserve(other, add.Key, 11) },
		"lock_timestamp=9 after":   func(table *Table, _, other *Owner) { table.Acquire(other, add, 1, 9, Balance{}) },
		"that the table lacks":     func(table *Table, holder, _ *Owner) { table.Release(new(*holder), true) },
		"for no other transaction": func(table *Table, holder, _ *Owner) { table.Block(&Waiter{Owner: holder}, holder, nil, 0) },
		"claims key":               func(table *Table, holder, _ *Owner) { table.Block(&Waiter{}, holder, add.Key, ModeAdd) },
		"its adds have": func(table *Table, _, other *Owner) {
			table.findKey(add.Key).bounds.high.Low++
			table.Acquire(other, add, 1, 11, Balance{})
		},
	} {
		table, owners := New(&Pool{}), makeOwners(2)
		table.Acquire(owners[0], add, 1, 10, Balance{})
		testcheck.CheckPanicText(t, func() { breakInvariant(table, owners[0], owners[1]) }, expected)
	}
}
