package relay

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"sync"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/ownership"
	"weft.dev/weft/internal/platform/wait"
	"weft.dev/weft/internal/relay/logstore"
)

// An archive that only the first two releases have opened has no mark of its log. Its tenures are random numbers, so they tell instead.
// That must come before the archive's end is shown to anybody: another log's would pass for proof that this one has gone back.

const askOwnerEvery = 250 * time.Millisecond

// CheckOwner must succeed before Embed. It returns nil once an unmarked archive is known to be of this log, by evidence or by the
// operator's word, and ownership.ErrNotOwn if it is known to be of another. A sequencer gives it the tenures of its Raft log's records.
func CheckOwner(ctx context.Context, env *node.Env, recorded iter.Seq[uint64]) error {
	r := &Relay{env: env}
	roster, _ := env.Roster()
	tenures, end := r.unmarkedTenures(roster.Log)
	if len(tenures) == 0 {
		return nil
	}
	for id := range recorded {
		if slices.ContainsFunc(tenures, func(t entry.Tenure) bool { return t.ID == id }) {
			return nil
		}
	}
	notOwn := ownership.NotOwn(r.path(""), "log", "one with other leaders", fmt.Sprintf("%016x", roster.Log))
	// A recovered log shares its first tenures with the lost one, so there only the archive's last batch confirms it.
	// Any other log's first batch does, since an archive must be heard if the log has gone back.
	isRecovered := len(roster.Past) > 0
	seen := env.Network.Reached() // as the node's folder has noted it
	switch own := tenures.At(min(seen.Seq, end)); {
	case seen.Tenure == 0 || own == 0:
	case own == seen.Tenure && (!isRecovered || seen.Seq >= end):
		return nil
	case own != seen.Tenure && seen.Seq <= end:
		return notOwn
	}

	defer env.Withdraw(protocol.TopicStoreOwner)
	question := node.Question{
		Topic:   protocol.TopicStoreOwner,
		Unknown: fmt.Sprintf("whether %s, which has no marks and ends at batch %d, is of this log", r.path(""), end),
		Risk:    "the log stops, or hosts run another log's entries",
		Instead: "start the sequencers. If another relay has the log, you may also stop this node and move that folder away",
	}
	for first := tenures[0]; ctx.Err() == nil; wait.For(ctx, askOwnerEvery) {
		theirs := r.askTenures(ctx, first.Seq)
		beginsAlike := slices.Contains(theirs, first.ID)
		mayAsk := len(theirs) > 0 || env.Self.Role == cluster.Sequencer // a relay is of no use without sequencers
		switch {
		case !beginsAlike && slices.ContainsFunc(theirs, func(other uint64) bool { return other != 0 }):
			return notOwn
		case beginsAlike && !isRecovered, slices.Contains(r.askTenures(ctx, end), tenures.At(end)), mayAsk && env.Confirmed(question):
			return nil
		}
		env.SetNotReady("waiting for a sequencer to say whether its archive is of this log")
	}
	return ctx.Err()
}

// unmarkedTenures returns the archive's tenures and its last batch, unless it is marked or empty.
func (r *Relay) unmarkedTenures(log uint64) (tenures entry.Tenures, end uint64) {
	isMarked := r.env.HasLogMark(ownership.RelayStore) || log == 0 && r.env.HasOwnerMarks(ownership.RelayStore) // before the log had a name
	if _, err := r.env.FS.Stat(r.path("")); err != nil || isMarked {
		return nil, 0
	}
	tenures, end, err := logstore.TenuresOf(r.archiveOptions("", func(error) {}))
	if err != nil { // damage is dealt with when it is opened for use
		return nil, 0
	}
	return tenures, end
}

// askTenures returns a batch's by each sequencer that answers. It is 0 if that one lacks the batch.
func (r *Relay) askTenures(ctx context.Context, seq uint64) (tenures []uint64) {
	var mu sync.Mutex
	var calls sync.WaitGroup
	for _, m := range r.env.Network.Others(r.env.Network.WithRole(cluster.Sequencer)) {
		calls.Go(func() {
			call, cancel := m.Peer.WhileArriving(ctx, 2*longPoll)
			defer cancel()
			reply, err := protocol.Tail.Call(call, m.Peer, &protocol.TailRequest{After: seq - 1, OrOldest: true})
			if err != nil {
				return
			}
			known := reply.Tenures
			if len(reply.Batches) > 0 {
				first, err := reply.Batches[0].Parse()
				if err != nil {
					return
				}
				known = known.With(&first.Header)
			}
			mu.Lock()
			defer mu.Unlock()
			tenures = append(tenures, known.At(seq))
		})
	}
	calls.Wait()
	return tenures
}
