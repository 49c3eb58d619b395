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
		file := &cluster.File{Nodes: sequencersNamed("012")}
		p := &plan{
			recovery: &recovery{Backup: &Backup{Cluster: file}, heard: c.heard}, sealed: catalog.New(nil, file),
			ledger: &ledger.Ledger{Head: protocol.Head{Seq: 5, Position: 5, Block: 5}, Tenures: entry.Tenures{{Seq: 1, ID: own}}},
		}
		for i := range c.sequencers {
			r := raftRemnant(t, 1, 2, 10, 20, 30, 40, 50)
			for _, b := range r.raft.Batches {
				b.Tenure, b.Last, b.Block = own, entry.Position(b.Seq), b.Seq
			}
			r.log, r.name = log, fmt.Sprint(i)
			p.survivors = append(p.survivors, r, r)
		}
		if position, block := p.knownSaved(identity{Log: log}); position != c.position || block != c.block {
			t.Errorf("%s: it vouches for position %d and block %d", name, position, block)
		}
	}
}

// sequencersNamed returns one for each letter.
func sequencersNamed(names string) (nodes []cluster.Node) {
	for _, name := range names {
		nodes = append(nodes, cluster.Node{Name: string(name), Role: cluster.Sequencer})
	}
	return nodes
}

// Each folder has a path of its own, and nothing but a majority can vouch for its one record. Each letter is a sequencer.
func TestAMajorityIsOfDifferentSequencersOnTheList(t *testing.T) {
	const log = 7
	for name, c := range map[string]struct {
		backup, survivors, given string
		vouches                  bool
	}{
		"two of three":                  {"abc", "abc", "ab", true},
		"one disk under two paths":      {"abc", "abc", "aa", false},
		"one that has been removed":     {"abc", "abc", "ax", false},
		"two, of five since the backup": {"abc", "abcde", "ab", false},
		"three of those five":           {"abc", "abcde", "abe", true},
		"survivors with an older list":  {"abcde", "abc", "ab", false},
	} {
		file := &cluster.File{Nodes: sequencersNamed(c.backup)}
		p := &plan{
			recovery: &recovery{Backup: &Backup{Cluster: file}}, sealed: catalog.New(nil, file),
			ledger: &ledger.Ledger{Head: protocol.Head{Seq: 1, Position: 1, Block: 1}},
		}
		for i, given := range c.given {
			r := raftRemnant(t, 1, 0, 10)
			r.log, r.origin, r.name, r.roster = log, fmt.Sprint(i), string(given), &protocol.Roster{Nodes: sequencersNamed(c.survivors)}
			p.survivors = append(p.survivors, r)
		}
		if position, _ := p.knownSaved(identity{Log: log}); (position == 1) != c.vouches {
			t.Errorf("%s: it vouches for position %d", name, position)
		}
	}
}

// Otherwise a late survivor of the log before would put its own entries where the recovered log gave receipts.
func TestAHostShowsThatARecoveredLogHasRun(t *testing.T) {
	for host, want := range map[protocol.Proof]bool{{Log: 9, Seq: 10}: false, {Log: 9, Seq: 11}: true, {Log: 7, Seq: 20}: false} {
		r := &recovery{heard: []protocol.Proof{host}}
		if ran, err := r.hasRun(t.Context(), identity{Log: 9, FirstSeq: 11}); ran != want || err != nil {
			t.Errorf("a host has batch %d of log %d, and log 9 has run: %v, %v", host.Seq, host.Log, ran, err)
		}
	}
}
