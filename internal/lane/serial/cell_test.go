package serial

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/attempt/cache"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/platform/codecache"
	"weft.dev/weft/internal/platform/step"
)

// An attempt writes a key, and a gateway's witness has that write before the lane has the outcome. Then the leader rejects a reader's request.
func TestADoubtedWitnessLeavesEachUseWithTheOutputBeforeIt(t *testing.T) {
	const writtenAt = 7
	written, honest := common.Hash{1}, common.Hash{2}
	for kind, asOf := range map[entry.Kind]entry.Position{entry.Storage: writtenAt + 5, entry.Code: entry.Forever} {
		l := New(Config{ChainID: 1, Cache: cache.New(1, codecache.New(1<<20))}, new(step.Clock), nil)
		c := l.table.cellOf(&entry.Key{Kind: kind}, nil)
		add := func(u use) *attempt {
			l.chain.numbered++
			a := &attempt{job: &job{sender: new(sender)}, number: l.chain.numbered}
			l.chain.setUses(a, []use{u})
			return a
		}
		writer := add(use{cell: c, write: true, out: written})
		writer.phase, writer.position = placed, writtenAt
		l.takeWitness(c, entry.Witness{Value: written, AsOf: asOf}, l.gateway("removed"))
		reader := add(use{cell: c, in: written})

		reader.doubtWitnesses()
		if problem := c.problem(2); problem != "" {
			t.Errorf("a key of kind %d %s", kind, problem)
		}
		l.takeWitness(c, entry.Witness{Value: honest, AsOf: writtenAt}, nil)
		if problem := c.problem(2); problem != "" || reader.uses[0].in != honest {
			t.Errorf("after a host's witness, the reader of a key of kind %d has %v. %s", kind, reader.uses[0].in, problem)
		}
	}
}
