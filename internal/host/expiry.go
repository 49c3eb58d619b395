package host

import (
	"context"
	"slices"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/snapshot"
)

// An expiry dates results that arrive far faster than they were made, by their blocks. So a host that takes in
// years of the past keeps what it would have kept at the time, and no clock matters.
type expiry struct {
	kept []protocol.Record // oldest first, and at least a step apart
}

// add takes the next results, and returns a position before which all are older than the retention, as of the last of those.
// isDue says that they have gone a step further, of which the retention has prunesPerRetention.
func (e *expiry) add(results []protocol.Result, retentionBlocks uint64) (before entry.Position, isDue bool) {
	for i := range results {
		record := &results[i].Record
		if len(e.kept) > 0 && record.Block <= e.kept[len(e.kept)-1].Block+retentionBlocks/prunesPerRetention {
			continue
		}
		e.kept, isDue = append(e.kept, *record), true
		for e.kept[0].Block+retentionBlocks < record.Block {
			before, e.kept = e.kept[0].Position, e.kept[1:]
		}
	}
	return before, isDue
}

// makeRoom follows each page of results that is stored while no engine runs, and so while prune does nothing. It prunes nothing beyond sealed.
func (r *replica) makeRoom(stored []protocol.Result, sealed entry.Position) error {
	if err := snapshot.AbandonIfShort(r.env, r.folders.Path(CopyFolder)); err != nil {
		return err
	}
	before, isDue := r.expiry.add(stored, uint64(r.env.Cluster.Retention()/entry.BlockInterval))
	if !isDue || sealed == 0 || r.env.Self.Archive {
		return nil
	}
	oldest := r.store.Oldest()
	if err := r.store.Prune(min(before, sealed)); err != nil || r.store.Oldest() == oldest {
		return err
	}
	return r.store.Sync() // only then do the files go
}

// sealedPosition returns how far history has as many copies as it should, or 0 if too few of its nodes say.
func (r *replica) sealedPosition(ctx context.Context) entry.Position {
	nodes := r.env.Network.History()
	if len(nodes) == 0 {
		return entry.Forever
	}
	var claims []entry.Position
	for _, claim := range askAll(ctx, nodes, askSealed) {
		claims = append(claims, claim.Position)
	}
	copies := cluster.HistoryCopies(len(nodes), r.env.Cluster.History.Store != "")
	if len(claims) < copies {
		return 0
	}
	slices.Sort(claims)
	return claims[len(claims)-copies]
}

func askSealed(ctx context.Context, historian *peers.Member) (*protocol.SealedReply, error) {
	return protocol.Sealed.Call(ctx, historian.Peer, &protocol.None{})
}
