package logstore_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/limits"
	"weft.dev/weft/internal/relay/logstore"
)

// Whichever part of an entry is large, a page of such entries ends in time.
func TestPagesEndWhateverMakesEntriesLarge(t *testing.T) {
	const n, entries = 4096, 64
	var keys []entry.Key
	var claims entry.Claims
	for i := range n {
		keys = append(keys, entry.Key{Address: common.Address{byte(i), byte(i >> 8)}, Slot: common.MaxHash})
		claims = append(claims, entry.Claim{Key: keys[i], Witness: entry.Witness{Value: common.MaxHash}})
	}
	for name, large := range map[string]entry.Entry{
		"its transaction":   {Attempt: entry.Attempt{Raw: make([]byte, limits.TxBytes)}},
		"its claims":        {Attempt: entry.Attempt{Claims: claims}},
		"the keys it drops": {Moves: []entry.Move{{Step: entry.Drop, Keys: keys}}},
	} {
		t.Run(name, func(t *testing.T) {
			a := open(t, vfs.NewMem(), "a", time.Hour)
			for p := entry.Position(1); p <= entries; p++ {
				e := large
				e.Place = entry.Place{Position: p, Block: 1, Groups: []entry.Group{0}}
				must(t, a.Write([]*entry.Batch{{Seq: uint64(p), Block: 1, Last: p, Entries: []*entry.Entry{&e}}}))
			}
			var follow []*entry.Entry
			var tail []*entry.Batch
			must(t, a.Read(func(v *logstore.View) (err error) {
				if follow, _, err = v.Follow(0, 0); err == nil {
					tail, err = v.Batches(0)
				}
				return err
			}))
			var forHost, forRelay []byte // before compression
			for _, e := range follow {
				forHost, _ = e.MarshalMsg(forHost)
			}
			for _, b := range tail {
				forRelay, _ = b.MarshalMsg(forRelay)
			}
			if most := limits.PageBytes + large.Msgsize(); len(follow) == 0 || len(tail) == 0 || max(len(forHost), len(forRelay)) > most {
				t.Errorf("a page of %d entries has %d bytes, and one of %d batches %d", len(follow), len(forHost), len(tail), len(forRelay))
			}
		})
	}
}
