package relay

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"
	"sync"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/wait"
	"weft.dev/weft/internal/relay/logstore"
)

// An archive that only earlier releases have opened has no mark of its log. Its tenures are random numbers, so they tell instead.
// That must come before the archive's end is shown to anybody: another log's would pass for proof that this one has gone back.

const askOwnerEvery = 250 * time.Millisecond

// checkOwner refuses an unmarked archive that is of another log. It proves nothing if the context has ended.
func (r *Relay) checkOwner(ctx context.Context) error {
	roster, _ := r.env.Roster()
	if roster.Log == 0 || r.env.HasLogMark(node.RelayStore) {
		return nil
	}
	if _, err := r.env.FS.Stat(r.path("")); err != nil {
		return nil
	}
	var tenures entry.Tenures
	var end, telling uint64
	a, err := logstore.Open(r.archiveOptions("", func(error) {}))
	if err == nil {
		err = errors.Join(a.Read(func(v *logstore.View) error {
			tenures, end, telling = v.Tenures(v.Head.Seq), v.Head.Seq, tellingSeq(v, roster.Past)
			return nil
		}), a.Close())
	}
	if err != nil || len(tenures) == 0 { // damage is dealt with when it is opened for use
		return nil
	}
	telling = max(telling, tenures[0].Seq)
	seen := r.env.Network.Reached() // as the node's folder has noted it
	own := tenures.At(min(seen.Seq, end))
	if seen.Tenure != 0 && own == seen.Tenure {
		return nil
	}
	differs := seen.Tenure != 0 && own != 0 && seen.Seq <= end
	if differs || r.sequencersDeny(ctx, telling, tenures.At(telling)) {
		return node.NotOwn(r.path(""), "log", "one with other leaders", fmt.Sprintf("%016x", roster.Log))
	}
	return nil
}

// tellingSeq returns the batch with which the present log began, after any recovery; or the archive's last, if it ends before; or 0, if that is pruned.
// A later batch would also differ if the log had gone back, and the archive must then be heard.
func tellingSeq(v *logstore.View, past []protocol.PastLog) uint64 {
	var inherited uint64
	for _, log := range past {
		inherited = max(inherited, log.LastBlock)
	}
	oldest := v.OldestSeq()
	if pruned, _ := v.Pruned(); pruned > inherited || v.Head.Seq < oldest {
		return 0
	}
	return oldest + uint64(sort.Search(int(v.Head.Seq-oldest), func(i int) bool {
		batch, _ := v.Proof(oldest + uint64(i)) // a failure fails the view
		return batch.Block > inherited
	}))
}

// sequencersDeny reports whether some have another tenure at a batch, and none this one.
// A relay waits for an answer. A sequencer asks once, since all the others may be asking too.
func (r *Relay) sequencersDeny(ctx context.Context, seq, tenure uint64) bool {
	theirs := r.askTenures(ctx, seq)
	for len(theirs) == 0 && r.standalone && wait.For(ctx, askOwnerEvery) {
		r.env.SetNotReady("waiting for a sequencer to say whether its archive is of this log")
		theirs = r.askTenures(ctx, seq)
	}
	return !slices.Contains(theirs, tenure) && slices.ContainsFunc(theirs, func(other uint64) bool { return other != 0 })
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
