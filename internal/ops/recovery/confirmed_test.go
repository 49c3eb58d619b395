package recovery

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/history/catalog"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/ledger"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/backup"
	"weft.dev/weft/internal/ops/restore"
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
		"a majority, of which one may be old":     {2, nil, 2, 1},
		"a majority that lacks what a host saw":   {2, host(9, later), 2, 1},
	} {
		file := &cluster.File{}
		p := &plan{
			recovery: &recovery{Backup: &backup.Backup{Cluster: file}, heard: c.heard}, sealed: catalog.New(nil, file),
			ledger: &ledger.Ledger{Head: protocol.Head{Seq: 5, Position: 5, Block: 5}, Tenures: entry.Tenures{{Seq: 1, ID: own}}},
		}
		for range c.sequencers {
			r := raftRemnant(t, 1, 2, 10, 20, 30, 40, 50)
			for _, b := range r.raft.Batches {
				b.Tenure, b.Last, b.Block = own, entry.Position(b.Seq), b.Seq
			}
			r.log = log
			p.survivors = append(p.survivors, r, r)
		}
		if position, block := p.knownSaved(backup.Identity{Log: log}); position != c.position || block != c.block {
			t.Errorf("%s: it vouches for position %d and block %d", name, position, block)
		}
	}
}

// The first try ended at block 10. A late survivor of the log before it leads to block 20.
func TestARepeatedRecoveryNamesNothingWhereARestoredLogMayHaveGivenReceipts(t *testing.T) {
	const try = 9
	b := &backup.Backup{FS: vfs.NewMem(), Dir: "/backup", Cluster: &cluster.File{}}
	p := &plan{recovery: &recovery{Backup: b, Options: Options{First: true}}, ledger: new(ledger.Ledger)}
	p.sealed = catalog.New(storeWith(t, [2]uint64{1, 10}, [2]uint64{11, 20}), b.Cluster)
	if err := errors.Join(b.Root().Make(), p.sealed.Refresh(t.Context(), true)); err != nil {
		t.Fatal(err)
	}
	for _, want := range []uint64{20, 10} {
		if _, block, err := p.named(backup.Identity{}, []backup.Identity{{Log: try, FirstBlock: 11, Past: catalog.Ends{0: 10}}}); block != want || err != nil {
			t.Errorf("it names block %d, not %d: %v", block, want, err)
		}
		if err := restore.UseUpSeed(b, backup.Identity{Log: try}, "sequencer-0", b.Root().In(restore.SeedingFile)); err != nil {
			t.Fatal(err)
		}
	}
}

// Otherwise a late survivor of the log before would put its own entries where the recovered log gave receipts.
func TestAHostShowsThatARecoveredLogHasRun(t *testing.T) {
	for host, want := range map[protocol.Proof]bool{{Log: 9, Seq: 10}: false, {Log: 9, Seq: 11}: true, {Log: 7, Seq: 20}: false} {
		r := &recovery{heard: []protocol.Proof{host}}
		if ran, err := r.hasRun(t.Context(), backup.Identity{Log: 9, FirstSeq: 11}); ran != want || err != nil {
			t.Errorf("a host has batch %d of log %d, and log 9 has run: %v, %v", host.Seq, host.Log, ran, err)
		}
	}
}
