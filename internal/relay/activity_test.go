package relay

import (
	"reflect"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

func TestActivityCoversTheLastTenSealedBlocks(t *testing.T) {
	r := &Relay{recent: newRecent()}
	r.recent.restart(protocol.Head{}, nil)
	pool := entry.Key{Address: common.Address{1}}
	code := entry.Key{Address: pool.Address, Kind: entry.Code}
	for block := uint64(1); block <= 30; block++ { // one entry in each; the even ones are swaps
		e := &entry.Entry{Place: entry.Place{Position: entry.Position(block), Block: block, Groups: []entry.Group{0}}}
		if block%2 == 0 {
			e.Groups = []entry.Group{0, 2}
			e.Claims = entry.Claims{{Key: pool, Write: true, Group: 2}, {Key: code, Witness: entry.Witness{Value: common.Hash{1}}, Group: 2}}
		}
		r.Append((&entry.Batch{Seq: block, Block: block, Last: e.Position, Entries: []*entry.Entry{e}}).Pack())
	}
	got, _ := r.activity(t.Context(), &protocol.ActivityRequest{Hosts: []protocol.HostProgress{{Group: 2, Position: 10}, {Group: 1}, {Position: 30}}})
	want := &protocol.ActivityReply{
		NextBlocks: []uint64{12, 0, 0}, Rate: 10, GroupRates: []float64{10, 0, 5}, Latest: got.Latest,
		Contracts: []protocol.Heat{{Key: code, Group: 2, Rate: 5}}, Keys: []protocol.Heat{{Key: pool, Group: 2, Rate: 5}},
	}
	if !reflect.DeepEqual(got, want) || got.Latest[0].Position != 29 {
		t.Errorf("got  %+v\nwant %+v", got, want)
	}
}
