package history

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"time"

	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/health"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/platform/wait"
)

const (
	// A node answers one request to read blocks through for about this long, and leaves the rest to the next.
	readThroughTime = time.Second
	// indexReadingLife outlasts the pause between two such requests.
	indexReadingLife = 2 * time.Second
)

var errUnconfirmed = rpc.Errorf(rpc.NotReady, "this history node can't confirm its store now")

// A standing says whether the catalog, which is only memory, may be taken for the store.
// That needs a check of the store within claimLife, and a whole listing since anything last failed.
type standing struct {
	mu        sync.Mutex
	err       error     // of the last check
	checkedAt time.Time // when that began
	failedAt  time.Time
	listedAt  time.Time // when the last whole listing began
}

func (s *standing) noteCheck(began time.Time, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.err, s.checkedAt = err, began; err != nil {
		s.failedAt = time.Now() // it may come back changed
	}
}

func (s *standing) noteListing(began time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.listedAt = began
}

func (s *standing) listAgain() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.failedAt = time.Now()
}

func (s *standing) mustList(interval time.Duration) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return !s.listedAt.After(s.failedAt) || time.Since(s.listedAt) > interval
}

// failure returns that of the last check.
func (s *standing) failure() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.err
}

func (s *standing) confirmed() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.err == nil && s.listedAt.After(s.failedAt) && time.Since(s.checkedAt) < claimLife
}

// watchStore checks the store in every round, and then wakes the loop. It does not wait for that, which may be in a long copy.
func (h *historian) watchStore(ctx context.Context, checked chan<- struct{}) {
	for ok := true; ok; ok = wait.For(ctx, h.round) {
		began := time.Now()
		// The check also reads the node's own folder, which heeds no deadline.
		overdue := time.AfterFunc(claimLife, func() { h.env.SetBroken("its disk does not answer") })
		err := h.checkStore(ctx)
		overdue.Stop()
		if h.standing.noteCheck(began, err); err != nil && ctx.Err() == nil && len(checked) > 0 { // the loop is held up
			h.metrics.storeUp.Set(0)
			h.env.SetBroken(strings.ReplaceAll(err.Error(), "\n", "; "))
		}
		select {
		case checked <- struct{}{}:
		default:
		}
	}
}

func (h *historian) setAble(able bool) {
	var until time.Time
	if able {
		until = time.Now().Add(claimLife)
	}
	h.ableUntil.Store(&until)
}

// claim is all that the node says of its store. Others delete their copies on its word.
func (h *historian) claim() *protocol.SealedReply {
	reply := &protocol.SealedReply{EndBlock: h.catalog.End().LastBlock, Confirmed: h.standing.confirmed()}
	if reply.Confirmed {
		intact, until := h.catalog.Intact(), h.ableUntil.Load() // after the end, which sealing may move meanwhile
		reply.Block, reply.Position, reply.EndBlock = intact.LastBlock, intact.Last, max(reply.EndBlock, intact.LastBlock)
		reply.Unindexed, reply.Dropped = blocksIn(h.catalog.Unindexed()), h.catalog.DroppedBefore() > h.catalog.FirstBlock()
		reply.NotedDrop = h.catalog.NotedDrop()
		reply.Able = until != nil && time.Now().Before(*until)
	}
	return reply
}

// askRelays learns how much of the log only history has.
func (h *historian) askRelays() {
	begin, _ := h.surveyRelays()
	h.relaysBegin = max(h.relaysBegin, begin)
}

// surveyRelays returns the latest blocks at which a relay's log begins and ends. One that is not ready and has pruned nothing may be on a new disk.
func (h *historian) surveyRelays() (begin, end uint64) {
	for _, reply := range health.AskAll(h.env.Network.Relays(), protocol.Health, &protocol.None{}) {
		if reply.NotReady == "" || reply.OldestBlock > 1 {
			begin, end = max(begin, reply.OldestBlock), max(end, reply.Block)
		}
	}
	return begin, end
}

// hasWhatIsPruned is for a node.Lag. A relay that is cut off does not know what the others have pruned, so one must have reached the head.
func (h *historian) hasWhatIsPruned(head *protocol.Head) bool {
	begin, end := h.surveyRelays()
	return end >= head.Block && begin <= max(h.catalog.End().LastBlock+1, h.catalog.DroppedBefore())
}

// lacks says why the store may not be whole, though it shows no gap: one that is empty, or ends too early, has none.
// An operator who is told that this node is ready may empty the next one's disk.
func (h *historian) lacks() string {
	end := h.catalog.End().LastBlock
	switch {
	case h.relaysBegin == 0:
		return "no relay has said yet how much of the log its store must have"
	case h.relaysBegin > max(end+1, h.catalog.DroppedBefore()):
		return fmt.Sprintf("its store ends at block %d, but the relays have pruned up to block %d: it waits for a copy of those", end, h.relaysBegin-1)
	}
	if source := h.mayGiveIndex(h.relaysBegin - 1); source != "" {
		return fmt.Sprintf("it lacks an index of dropped blocks, and %s", awaitsCopy(source))
	}
	return ""
}

func awaitsCopy(source string) string {
	return fmt.Sprintf("waits for a copy from %s: start that node if it is down or, if it is lost for good, remove it with --force", source)
}

// mayGive names another node whose last claim passes a test, or that has made none since this one started.
// While there is one, what this store lacks is not known to be lost.
func (h *historian) mayGive(has func(*protocol.SealedReply) bool) string {
	if h.shared || h.env.Network == nil {
		return ""
	}
	for _, m := range h.env.Network.Others(h.env.Network.History()) {
		if claim, heard := h.heard.Load(m.Name); !heard || has(claim.(*protocol.SealedReply)) {
			return m.Name
		}
	}
	return ""
}

// mayGiveBlock is mayGive for a block.
func (h *historian) mayGiveBlock(block uint64) string {
	return h.mayGive(func(other *protocol.SealedReply) bool { return other.Block >= block })
}

// mayGiveIndex is mayGive for any index that this store lacks, if it lacks one of the blocks up to this.
func (h *historian) mayGiveIndex(block uint64) string {
	if h.unindexedUpTo(block) == 0 {
		return ""
	}
	end := max(h.catalog.End().LastBlock, block)
	return h.mayGive(func(other *protocol.SealedReply) bool {
		return other.Unindexed < h.unindexedUpTo(min(other.EndBlock, end))
	})
}

// unlessCopying keeps "pruned", which clients take to be for good, from being said of what another node may yet give.
func (h *historian) unlessCopying(err error) error {
	if rpc.CodeOf(err) != rpc.Pruned || protocol.IsGoneForGood(err) {
		return err
	}
	source := h.mayGiveIndex(h.catalog.End().LastBlock)
	if gaps := h.catalog.Gaps(); source == "" && len(gaps) > 0 {
		source = h.mayGiveBlock(gaps[0].First)
	}
	if source == "" {
		return err
	}
	return rpc.Errorf(rpc.NotReady, "%s waits for a copy from %s", h.env.Self.Name, source)
}

// unindexedUpTo counts the blocks in which no hash can be looked up, those beyond the store's end too.
func (h *historian) unindexedUpTo(block uint64) uint64 {
	count := block - min(block, max(h.catalog.End().LastBlock, h.catalog.FirstBlock()-1))
	for _, gap := range h.catalog.Unindexed() {
		if gap.First <= block {
			count += min(gap.Last, block) - gap.First + 1
		}
	}
	return count
}

func (h *historian) readThrough(ctx context.Context, request *protocol.ReadThroughRequest) (*protocol.ReadThroughReply, error) {
	if request.First == 0 || request.Last < request.First {
		return nil, rpc.Errorf(rpc.Invalid, "there are no blocks from %d to %d", request.First, request.Last)
	}
	through, began := request.First-1, time.Now()
	if !h.standing.confirmed() {
		return nil, errUnconfirmed
	}
	if request.Dropped {
		// An index may take an hour. The reading goes on, and the caller's next request joins it or finds it just done.
		reading, cancel := context.WithTimeout(ctx, readThroughTime)
		defer cancel()
		switch dropped, err := h.catalog.ReadDropped(reading, request.First, indexReadingLife); {
		case err != nil && reading.Err() != nil:
			return &protocol.ReadThroughReply{Through: through}, nil
		case err != nil:
			return nil, err
		case dropped > through:
			return &protocol.ReadThroughReply{Through: dropped}, nil
		}
	}
	for through < request.First || through < request.Last && time.Since(began) < readThroughTime {
		if !h.standing.confirmed() {
			return nil, errUnconfirmed
		}
		var err error
		if through, err = h.catalog.ReadThrough(ctx, through+1, time.Duration(request.MaxAgeMs)*time.Millisecond); err != nil {
			return nil, err
		}
	}
	if through >= request.Last && request.LastHash != 0 && request.Last >= h.catalog.DroppedBefore() {
		if b, err := h.catalog.Block(ctx, request.Last); err != nil {
			return nil, err
		} else if b.Hash != request.LastHash {
			return nil, fmt.Errorf("history's block %d ends with the hash %016x, and the caller's with %016x", b.Number, b.Hash, request.LastHash)
		}
	}
	return &protocol.ReadThroughReply{Through: through}, nil
}
