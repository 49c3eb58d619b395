package nospace

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/model/entry"
)

func TestOnlyWhatAddsToAFullGroupIsRefused(t *testing.T) {
	groupOf := func(a common.Address) entry.Group { return entry.Group(a[0]) }
	sender, inFull, inOther := common.Address{1, 1}, common.Address{1, 2}, common.Address{2}
	change := func(kind entry.Kind, address common.Address, before, after byte) evm.Access {
		return evm.Access{Key: entry.Key{Kind: kind, Address: address}, Before: common.Hash{before}, After: common.Hash{after}}
	}
	fills, clears := change(entry.Storage, inFull, 0, 1), change(entry.Storage, inFull, 1, 0)
	var groups Groups
	for name, c := range map[string]struct {
		accesses  []evm.Access
		isRefused bool
	}{
		"a new slot":                      {[]evm.Access{fills}, true},
		"a new balance":                   {[]evm.Access{change(entry.Balance, inFull, 0, 1)}, true},
		"a new slot, and room elsewhere":  {[]evm.Access{fills, change(entry.Storage, inOther, 1, 0)}, true},
		"a contract, and cleared slots":   {[]evm.Access{change(entry.Code, inFull, 0, 1), clears, clears}, true},
		"a new slot, and one cleared":     {[]evm.Access{fills, clears}, false},
		"a changed slot":                  {[]evm.Access{change(entry.Storage, inFull, 1, 2)}, false},
		"a read, and a new slot in other": {[]evm.Access{change(entry.Storage, inFull, 0, 0), change(entry.Storage, inOther, 0, 1)}, false},
		"a new sender":                    {[]evm.Access{change(entry.Nonce, sender, 0, 1)}, false},
	} {
		run := &evm.Result{Accesses: c.accesses}
		groups.Set([]entry.Group{1, 3})
		if refusal := groups.Check(sender, run, groupOf); (refusal != nil) != c.isRefused || refusal != nil && !(refusal.Retry && refusal.OfRun) {
			t.Errorf("%s: got %+v", name, refusal)
		}
		groups.Set(nil)
		if refusal := groups.Check(sender, run, groupOf); refusal != nil {
			t.Errorf("%s, with room again: %v", name, refusal)
		}
	}
}
