package backup

import (
	"fmt"
	"testing"

	"weft.dev/weft/internal/history/catalog"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/ledger"
	"weft.dev/weft/internal/model/protocol"
)

// Each of five batches has a block and a position of its own. The sequencer knows that two are committed.
func TestARecoveryVouchesOnlyForWhatIsKnownToBeSaved(t *testing.T) {
	const log, own, later = 7, 1, 2
	host := func(seq, tenure uint64) []protocol.Proof {
		return []protocol.Proof{{Log: log, Seq: seq, Tenure: tenure, Position: entry.Position(seq), Block: seq}}
	}
	for name, c := range map[string]struct {
		sequencers int
		heard      []protocol.Proof
		position   entry.Position
		block      uint64
	}{
		"one sequencer of three":                  {1, nil, 2, 1},
		"a host has seen some of the rest":        {1, host(4, own), 4, 3},
		"a host has seen more of the same leader": {1, host(9, own), 5, 5},
		"a host has seen another in its place":    {1, host(4, later), 2, 1},
		"a host has seen a later leader":          {1, host(9, later), 2, 1},
		"a majority":                              {2, nil, 5, 5},
		"a majority that lacks what a host saw":   {2, host(9, later), 2, 1},
	} {
		file := &cluster.File{Nodes: []cluster.Node{{Role: cluster.Sequencer}, {Role: cluster.Sequencer}, {Role: cluster.Sequencer}}}
		p := &plan{
			recovery: &recovery{Backup: &Backup{Cluster: file}, heard: c.heard}, sealed: catalog.New(nil, file),
			ledger: &ledger.Ledger{Head: protocol.Head{Seq: 5, Position: 5, Block: 5}, Tenures: entry.Tenures{{Seq: 1, ID: own}}},
		}
		for i := range c.sequencers {
			r := raftRemnant(t, 1, 2, 10, 20, 30, 40, 50)
			for _, b := range r.raft.Batches {
				b.Tenure, b.Last, b.Block = own, entry.Position(b.Seq), b.Seq
			}
			r.log, r.origin = log, fmt.Sprint(i)
			p.survivors = append(p.survivors, r, r)
		}
		if position, block := p.knownSaved(identity{Log: log}); position != c.position || block != c.block {
			t.Errorf("%s: it vouches for position %d and block %d", name, position, block)
		}
	}
}
