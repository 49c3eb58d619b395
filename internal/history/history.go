// Package history is the role that keeps the past: blocks, transactions, receipts, logs and
// what it takes to trace them, from the genesis on, in immutable segments in object storage.
//
// One node at a time follows the log, runs every entry again from its inputs, and seals the results once they have matched their settlements.
// The others help it to run them if it falls behind.
// It holds no contract state, and no transaction waits for it. Relays and hosts prune only what is
// sealed, and gateways turn to any history node for what those have pruned.
//
// The nodes either share a store or each have their own, and then copy one another's segments.
// They need no agreement: if two write at once, each segment is still right.
package history

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"weft.dev/weft/internal/attempt/remote"
	"weft.dev/weft/internal/history/backupage"
	"weft.dev/weft/internal/history/catalog"
	"weft.dev/weft/internal/history/checkpoint"
	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/health"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/objects"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/relaychoice"
	"weft.dev/weft/internal/platform/snapshot"
	"weft.dev/weft/internal/platform/wait"
)

const (
	// OwnStore is where a node keeps its segments, in its own folder, if the nodes share no store.
	OwnStore = "history"
	// usedStore is the file in a node's folder that names the store which it has used.
	usedStore = "store-in-use"

	longestRound = 2 * time.Second
	checkTimeout = 5 * time.Second
	listTimeout  = 5 * time.Minute
	// What a node says of its store, and that it can write, holds for this long unless it is renewed.
	claimLife = 8 * time.Second
	// A writer that has got through no block for this long lets another try beside it.
	longestStall = longestSilence + 5*time.Second
	// A node whose writer has failed lets another try for this many rounds.
	restRounds = 4
	// While another writes, the rest doubles with each failure, so often. A node whose uploads hang would otherwise keep the lead most of the time.
	mostDoublings = 6
)

func sealInterval(file *cluster.File) time.Duration { return file.SealInterval() }

// SealInterval is how long a block may wait for its segment to be full.
func SealInterval(file *cluster.File) time.Duration { return sealInterval(file) }

// relistInterval is how often the whole store is listed, to notice what has been deleted or put back.
// A new segment that is lost is thus noticed while the relays still have its blocks.
func relistInterval(file *cluster.File) time.Duration { return min(file.Retention()/2, 10*time.Minute) }

type historian struct {
	env     *node.Env
	store   objects.Store
	shared  bool
	catalog *catalog.Catalog
	library *Library
	vows    *checkpoint.Keeper
	metrics *metrics
	audit   *audit
	referee *remote.Referee
	round   time.Duration

	// wanted is the last block that a backup is waiting for.
	wanted atomic.Uint64

	listed    atomic.Bool           // the catalog knows the store
	twoSides  atomic.Pointer[error] // set while the store is known to have a side that the running log lacks
	standing  standing
	heard     sync.Map // from each other node's name to its last confirmed claim
	ableUntil atomic.Pointer[time.Time]
	merges    atomic.Bool
	unread    atomic.Bool // the node has a store of its own, and its firstReading has not ended
	drops     sync.Map    // from the block of each drop that has not been reported yet to a channel with its outcome

	hasGenesis atomic.Bool // the store has its mark in GenesisDirectory

	// The rest belongs to the loop.
	relaysBegin    uint64 // the latest block at which a relay's archive was seen to begin; 0 until one has said
	lacking        string // what keeps this store from standing in for the others', apart from gaps and damage
	settingChecked bool   // see checkSetting
	needsDropped   bool   // an index has yet to be made of segments that the operator has given up
	writer         *running
	failure        error // the last writer's, until something is sealed again or, if it is a silence or damage, that is over
	failedAt       time.Time
	failedEnd      uint64
	relapses       int  // failures that have each come soon after another
	cutOff         bool // a writer has failed, and no relay has given this node the log since

	warnedOf []segment.Ref // the damaged indexes of dropped blocks that the node's log has named
}

// running is a writer in the background.
type running struct {
	stop    context.CancelFunc
	giveWay func()        // asks it to seal what it has, and end
	yield   chan struct{} // closed by giveWay
	done    chan error
	gaps    []catalog.Gap             // when it began
	movedAt atomic.Pointer[time.Time] // when it began, or last got through a block

	unsealed unsealed
}

// Run is a history node. It outlasts any failure of its store.
func Run(ctx context.Context, env *node.Env) error {
	if err := env.AwaitLog(ctx); err != nil { // the store is labelled with the log's name
		return err
	}
	h := &historian{env: env, shared: env.Cluster.History.Store != "", round: min(sealInterval(env.Cluster)/2, longestRound)}
	store, err := OpenStore(env)
	if err != nil {
		return err
	}
	roster, _ := env.Roster()
	h.store = catalog.LineageOf(&roster).In(objects.WithDeadlines(store))
	h.catalog = catalog.New(h.store, env.Cluster)
	h.library, h.vows, h.metrics = NewLibrary(h.catalog, env.Network), h.newKeeper(), newMetrics(h)
	h.audit, h.referee = newAudit(h), remote.NewReferee(ctx, env)
	h.serve()
	if err := backupage.Serve(env); err != nil {
		return err
	}
	protocol.DropHistory.Handle(env.Server, func(_ context.Context, request *protocol.DropRequest) (*protocol.DropReply, error) {
		return h.drop(ctx, request)
	})

	var upkeep sync.WaitGroup
	defer upkeep.Wait()
	defer h.stopWriting()
	upkeep.Go(func() { h.mergeIndexes(ctx, catalog.Small) })
	upkeep.Go(func() { h.mergeIndexes(ctx, catalog.Large) })
	h.unread.Store(!h.shared)
	upkeep.Go(func() { h.scrub(ctx) })
	upkeep.Go(func() { h.keepProof(ctx) })
	upkeep.Go(func() { h.copyVows(ctx) })
	upkeep.Go(func() { h.indexAddresses(ctx) })
	upkeep.Go(func() { h.recheck(ctx) })
	upkeep.Go(func() { h.audit.run(ctx) })
	upkeep.Go(func() { relaychoice.New(env.Network, env.Log, func() {}).Run(ctx) })
	var lag node.Lag
	env.ReadyUnless(lag.NotReady)
	upkeep.Go(func() { lag.Watch(ctx, env, h.hasWhatIsPruned) })
	checked := make(chan struct{}, 1)
	upkeep.Go(func() { h.watchStore(ctx, checked) })
	for {
		select {
		case <-checked:
			h.report(h.step(ctx))
			if err := h.catalog.Unknown(); err != nil {
				return err
			}
		case <-ctx.Done():
			h.finishWriting()
			return nil
		}
	}
}

// OpenStore returns the store that a history node uses: the shared one, or else its own.
func OpenStore(env *node.Env) (objects.Store, error) {
	if env.Cluster.History.Store == "" {
		return objects.Folder(env.FS, env.FS.PathJoin(env.Dir, OwnStore)), nil
	}
	store, err := objects.OpenOver(env.Sockets, env.Cluster.HistoryStore())
	if err != nil {
		return nil, fmt.Errorf("history's store: %w", err)
	}
	return store, nil
}

// step brings the catalog up to date, and starts or stops the writer.
func (h *historian) step(ctx context.Context) error {
	if h.relaysBegin == 0 || h.lacking != "" || h.standing.mustList(relistInterval(h.env.Cluster)) {
		h.askRelays() // first, so that the others have sealed whatever those have pruned
	}
	others := health.AskAll(h.env.Network.Others(h.env.Network.History()), protocol.Sealed, &protocol.None{})
	err := h.standing.failure()
	if err == nil {
		if err = h.catchUp(ctx, others); err != nil {
			h.standing.listAgain()
		}
	}
	for name, claim := range others {
		if claim.Confirmed {
			h.heard.Store(name, claim)
		}
	}
	h.lacking = h.lacks()
	h.metrics.storeUp.Set(one(err == nil))
	h.noteFailure()
	// The next seal may be a minute away, and nothing but the log was lacking.
	if s, ok := errors.AsType[*silence](h.failure); ok && h.relayGives(s.after) {
		h.failure = nil
	}
	if errors.Is(h.failure, segment.ErrDamaged) && len(h.catalog.Damaged()) == 0 { // likewise, once that is mended
		h.failure = nil
	}
	able := err == nil && h.couldWrite(ctx)
	h.setAble(able)

	nodes := h.env.Network.WithRole(cluster.History)
	first := slices.IndexFunc(nodes, func(m *peers.Member) bool {
		return m.Name == h.env.Self.Name && able || others[m.Name] != nil && others[m.Name].Able
	})
	// If no node is able, each tries when it has rested.
	writes := first >= 0 && nodes[first].Name == h.env.Self.Name || first < 0 && err == nil && !h.rests(0)
	if err != nil || h.hasNewGap() {
		h.stopWriting()
	} else if !writes && h.writer != nil {
		h.writer.giveWay() // were it stopped, nodes that take turns might never finish a segment
	}
	if writes && h.writer == nil {
		h.startWriting(ctx)
	}
	h.metrics.writing.Set(one(writes))
	h.needsDropped = err == nil && h.catalog.NeedsDropped(ctx)
	h.merges.Store(err == nil && (writes || !h.shared || h.needsDropped)) // the writer may not have that setting yet
	return errors.Join(err, h.failure)
}

// couldWrite goes by the writer's work. After a failure the node rests, and then must have had the log from a relay.
func (h *historian) couldWrite(ctx context.Context) bool {
	switch {
	case h.writer != nil:
		return time.Since(*h.writer.movedAt.Load()) < longestStall
	case h.rests(h.relapses):
		return false
	case h.cutOff:
		h.cutOff = !h.reachesLog(ctx)
	}
	return !h.cutOff
}

func (h *historian) rests(doublings int) bool {
	return time.Since(h.failedAt) <= restRounds*h.round<<min(doublings, mostDoublings)
}

// reachesLog reports whether a relay gives a batch that is not sealed yet.
func (h *historian) reachesLog(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, tailTimeout)
	defer cancel()
	var after uint64
	if end := h.catalog.End().LastBlock; end > 0 {
		if b, err := h.catalog.Block(ctx, end); err == nil { // otherwise the writer will say what is wrong
			after = b.Seq
		}
	}
	return h.relayGives(after)
}

// relayGives reports whether one has a batch after the given one.
func (h *historian) relayGives(after uint64) bool {
	for _, reply := range health.AskAll(h.env.Network.Relays(), protocol.Tail, &protocol.TailRequest{After: after, OrOldest: true}) {
		if len(reply.Batches) > 0 {
			return true
		}
	}
	return false
}

// checkStore makes sure that the store is there and holds this network's history. It labels one that is new, or has lost its label.
func (h *historian) checkStore(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	roster, _ := h.env.Roster()
	note := h.env.FS.PathJoin(h.env.Dir, usedStore)
	used := h.hasUsed(note)
	found, err := Labels(ctx, h.store)
	switch {
	case !used: // a copy of a folder may lack its empty directories
		if err = h.store.Create(ctx); err == nil {
			found, err = Labels(ctx, h.store) // the first listing may have failed for another reason
		}
		if err == nil && len(found) == 0 {
			err = AddLabel(ctx, h.store, roster.Log)
		}
	case len(found) == 0 && err == nil && HoldsLog(ctx, h.store, catalog.Lineage{Log: roster.Log}):
		h.standing.listAgain() // more than the label may have gone
		err = AddLabel(ctx, h.store, roster.Log)
	case len(found) == 0:
		err = fmt.Errorf("%w; if it is lost for good, delete %s to start a new one", cmp.Or(err, errors.New("it is empty, but was in use")), note)
	}
	if err == nil && slices.ContainsFunc(found, func(log uint64) bool { return log != roster.Log }) {
		err = errors.New("it holds the history of another network")
	}
	if err == nil && !used {
		err = snapshot.WriteFile(h.env.FS, note, func(w io.Writer) error {
			_, err := io.WriteString(w, h.storeName())
			return err
		})
	}
	if err != nil {
		return fmt.Errorf("history's store, %v: %w", h.store, err)
	}
	if isNew := len(found) == 0; isNew || !h.hasGenesis.Load() {
		// A store that takes no writes still serves, and the next check tries again.
		h.hasGenesis.Store(markNetwork(ctx, h.store, h.env.Cluster, h.env.Self) == nil)
	}
	return nil
}

// storeName does not depend on the working folder, as the store's own description may.
func (h *historian) storeName() string { return "store: " + h.env.Cluster.History.Store + "\n" }

func (h *historian) hasUsed(note string) bool {
	file, err := h.env.FS.Open(note)
	if err != nil {
		return false
	}
	defer file.Close()
	name, _ := io.ReadAll(file) // a damaged note is written again
	return string(name) == h.storeName()
}

// catchUp learns what the other nodes have sealed: from the shared store, or by copying it.
func (h *historian) catchUp(ctx context.Context, others map[string]*protocol.SealedReply) error {
	began := time.Now()
	relist := h.standing.mustList(relistInterval(h.env.Cluster))
	// With nobody writing, the last writer may have died before it told anybody of its last segment.
	news := h.shared && h.writer == nil
	if relist || news {
		listing, cancel := context.WithTimeout(ctx, listTimeout)
		defer cancel()
		if err := h.catalog.Refresh(listing, relist); err != nil {
			return err
		}
	}
	if err := h.catalog.ShareDamage(ctx); err != nil {
		return err
	}
	roster, _ := h.env.Roster()
	h.checkSetting(ctx)
	h.catalog.FollowDrops(ctx, others, roster.Log)
	err := h.catalog.CheckSides(ctx)
	if err == nil && relist {
		err = h.checkEnd(ctx)
	}
	if err != nil {
		h.twoSides.Store(&err)
		return err
	}
	h.twoSides.Store(nil)
	h.anchor(ctx)
	if h.listed.Store(true); relist {
		h.standing.noteListing(began)
	}
	for _, m := range h.env.Network.History() {
		reply := others[m.Name]
		if h.shared || reply == nil || !reply.Confirmed || !h.mayLack(reply) {
			continue
		}
		began := time.Now()
		err := h.catalog.Copy(ctx, m.Peer, func(next segment.Ref) {
			if h.metrics.copied.Inc(); time.Since(began) > restRounds*h.round { // it will take a while, so let another write
				h.setAble(false)
				h.stopWriting()
				h.merges.Store(true)
				h.env.SetNotReady(fmt.Sprintf("copying from %s: at block %d of %d", m.Name, next.FirstBlock, reply.EndBlock))
			}
		})
		if errors.Is(err, catalog.ErrSource) {
			h.env.Log.Warn("can't copy segments", "error", err)
		} else if err != nil {
			return err
		}
	}
	return nil
}

// mayLack reports whether another node's store may have something that this one needs.
func (h *historian) mayLack(other *protocol.SealedReply) bool {
	c := h.catalog
	return other.EndBlock > c.End().LastBlock || len(c.Gaps()) > 0 || len(c.Unindexed()) > 0 || len(c.Damaged()) > 0
}

func (h *historian) startWriting(ctx context.Context) {
	ctx, stop := context.WithCancel(context.WithoutCancel(ctx)) // it outlasts the node's, for finishWriting
	r := &running{stop: stop, yield: make(chan struct{}), done: make(chan error, 1), gaps: h.catalog.Gaps()}
	r.giveWay = sync.OnceFunc(func() { close(r.yield) })
	r.movedAt.Store(new(time.Now()))
	h.writer = r
	go func() { r.done <- h.write(ctx, r) }()
}

// hasNewGap reports whether blocks have gone missing since the writer began. A new writer tries to seal them again.
func (h *historian) hasNewGap() bool {
	return h.writer != nil && slices.ContainsFunc(h.catalog.Gaps(), func(gap catalog.Gap) bool {
		return !slices.ContainsFunc(h.writer.gaps, func(old catalog.Gap) bool { return old.First <= gap.First && gap.Last <= old.Last })
	})
}

// finishWriting lets the writer seal its draft before the node stops, and saves the batches after that, if both are quick:
// the whole network may be stopping for good.
func (h *historian) finishWriting() {
	if h.writer == nil {
		return
	}
	h.writer.giveWay()
	select {
	case err := <-h.writer.done:
		h.writer.done <- err
	case <-time.After(quietTime):
	}
	ctx, cancel := context.WithTimeout(context.Background(), quietTime)
	defer cancel()
	h.keepUnsealed(ctx, h.writer)
}

func (h *historian) stopWriting() {
	if h.writer != nil {
		h.writer.stop()
		<-h.writer.done
		h.writer = nil
	}
}

// noteFailure notices that the writer has ended, and later that sealing works again.
func (h *historian) noteFailure() {
	if h.catalog.End().LastBlock > h.failedEnd {
		h.failure = nil
	}
	if h.writer == nil || len(h.writer.done) == 0 {
		return
	}
	h.writer.stop()
	if err := <-h.writer.done; !errors.Is(err, errOvertaken) && !errors.Is(err, errGaveWay) {
		if h.relapses++; time.Since(h.failedAt) > 2*restRounds*longestRound<<mostDoublings {
			h.relapses = 0
		}
		h.failure, h.failedAt, h.failedEnd = fmt.Errorf("sealing: %w", err), time.Now(), h.catalog.End().LastBlock
		h.cutOff = true
	}
	h.writer = nil
}

// report tells the operator of the worst that is wrong.
func (h *historian) report(err error) {
	if err == nil {
		err = h.standing.failure() // the step may have been long
	}
	unread := h.unread.Load() // before what the reading finds
	switch gaps, damaged := h.catalog.Gaps(), h.damageToMend(); {
	case err != nil:
		h.env.SetBroken(strings.ReplaceAll(err.Error(), "\n", "; "))
	case len(gaps) > 0 && h.mayGiveBlock(gaps[0].First) != "":
		h.env.SetBroken(fmt.Sprintf("its store lacks blocks %d to %d, and %s", gaps[0].First, gaps[0].Last, awaitsCopy(h.mayGiveBlock(gaps[0].First))))
	case len(gaps) > 0:
		h.env.SetBroken(fmt.Sprintf("its store lacks blocks %d to %d, so nothing later is pruned: put their segments back, "+
			`or give up those and all earlier blocks: run "weft history drop --before %d", or set history.droppedBeforeBlock to %[3]d`,
			gaps[0].First, gaps[0].Last, gaps[len(gaps)-1].Last+1))
	case len(damaged) > 0:
		h.env.SetBroken(fmt.Sprintf("%s is damaged: unless another store or the relays still have its blocks, put a good copy in its place", damaged[0].Name()))
	case h.lacking != "":
		h.env.SetNotReady(h.lacking)
	case unread:
		h.env.SetNotReady("reading its store through")
	case h.needsDropped:
		h.env.SetNotReady("it is making an index of the blocks before history.droppedBeforeBlock: don't delete their segments yet")
	default:
		h.env.SetReady()
	}
}

// damageToMend returns the damaged objects that keep the node from being ready. An index of dropped blocks is not among them,
// since the node still has all that it must keep. But while another node may have a good copy, nobody must empty that node's disk.
func (h *historian) damageToMend() []segment.Ref {
	damaged := h.catalog.Damaged()
	if h.mayGive(func(*protocol.SealedReply) bool { return true }) != "" {
		return damaged
	}
	return slices.DeleteFunc(damaged, func(ref segment.Ref) bool {
		isOfDropped := ref.Level > 0 && ref.FirstBlock < h.catalog.DroppedBefore()
		if isOfDropped && !slices.Contains(h.warnedOf, ref) {
			h.warnedOf = append(h.warnedOf, ref)
			h.env.Log.Warn("an index of dropped blocks is damaged, so unknown hashes get errors: put a good copy in its place", "index", ref.Name())
		}
		return isOfDropped
	})
}

func (h *historian) mergeIndexes(ctx context.Context, levels catalog.Levels) {
	for wait.For(ctx, h.round) {
		for more := true; more && h.merges.Load(); {
			var err error
			if more, err = h.catalog.Merge(ctx, levels); err != nil && ctx.Err() == nil {
				h.env.Log.Warn("can't merge indexes", "error", err)
			}
			more = more && err == nil
		}
	}
}
