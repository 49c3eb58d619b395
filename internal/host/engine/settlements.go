package engine

import (
	"context"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/host/compare"
	"weft.dev/weft/internal/host/runner"
	"weft.dev/weft/internal/host/schedule"
	"weft.dev/weft/internal/host/store"
	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/wait"
)

const (
	// overdueTicks of forgetEvery pass between two looks for settlements that the relay's replies have not brought.
	overdueTicks = 4
	// An objection is repeated every objectEvery until it is decided, for at most objectFor.
	objectEvery = time.Second
	objectFor   = 15 * time.Minute
	// maxLogged differences that blame nobody are logged by each engine. One wrong result can lead to thousands.
	maxLogged = 100
)

// settlements is an engine's comparer and outbox. They have a lock of their own, which no run of an entry waits for.
type settlements struct {
	mu sync.Mutex
	*compare.Comparer
	began    entry.Position // the store's end when the engine began
	lookedUp entry.Position // settlements up to here are fetched by lookUpOverdue, and not with the entries
	logged   int
	outbox   *runner.Outbox
	rules    compat.Version // no result in the outbox is of later rules
	grown    chan struct{}  // closed when the outbox may have more to give; nil if nobody waits
}

func (s *settlements) forget() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.outbox.Forget(time.Since(started))
}

// expectSettlements is called with entries before the graph has them.
func (e *Engine) expectSettlements(entries []*entry.Entry) {
	e.settlements.mu.Lock()
	defer e.settlements.mu.Unlock()
	for _, en := range entries {
		if !e.settlements.Expect(en) {
			e.metrics.settlementsMissed.Inc()
		}
	}
}

// uncompared returns the positions whose settlements the host wants only to compare them. The others are in unsettled.
func (e *Engine) uncompared(unsettled []entry.Position) []entry.Position {
	e.settlements.mu.Lock()
	defer e.settlements.mu.Unlock()
	return slices.DeleteFunc(e.settlements.Awaited(e.settlements.lookedUp, maxUnsettled), func(p entry.Position) bool {
		_, found := slices.BinarySearch(unsettled, p)
		return found
	})
}

// compareSettlements takes settlements, and acts on whatever they show.
func (e *Engine) compareSettlements(notes []entry.Settlement) {
	if len(notes) == 0 {
		return
	}
	s := &e.settlements
	s.mu.Lock()
	defer s.mu.Unlock()
	for i := range notes {
		s.Settled(&notes[i])
	}
	if e.compare() > 0 {
		s.announce()
	}
}

// compareResults is the same for the tasks that have just been stored.
func (e *Engine) compareResults(tasks []*schedule.Task, results []compare.Result, through entry.Position) {
	s, now, accepted := &e.settlements, time.Since(started), 0
	s.mu.Lock()
	defer s.mu.Unlock()
	for i, t := range tasks {
		if t.IsAccepted() {
			accepted++
			s.Accepted(t.Position)
			s.outbox.Pass(t.Outcome)
		} else {
			e.metrics.executed[t.Sums.Verdict].Inc()
			s.outbox.Add(now, t.Outcome, t.Shared, s.Ran(results[i]))
		}
	}
	s.outbox.Advance(through)
	e.metrics.accepted.Add(float64(accepted))
	e.compare()
	s.announce()
}

// announce is called with the lock held.
func (s *settlements) announce() {
	if s.grown != nil {
		close(s.grown)
		s.grown = nil
	}
}

// compare is called with the settlements' lock held.
func (e *Engine) compare() (compared int) {
	s := &e.settlements
	compared, differences := s.Compare()
	e.metrics.settlementsCompared.Add(float64(compared))
	e.metrics.settlementsDiffering.Add(float64(len(differences)))
	for _, d := range differences {
		if d.WrongRun {
			select {
			case e.differing <- d.Position:
			default:
			}
		}
		if suspect := e.nameOf(d.Suspect); suspect != "" {
			e.object(objection{protocol.Objection{Host: e.env.Self.Name, Suspect: suspect, Position: d.Position, WrongRun: d.WrongRun}, d.Time})
		} else if s.logged < maxLogged {
			s.logged++
			e.env.Log.Error("a settlement differs from this host's result, but the difference began elsewhere", "position", d.Position)
		}
	}
	return compared
}

// nameOf returns nothing unless the node is on the roster.
func (h *Series) nameOf(id entry.NodeID) string {
	if id == 0 {
		return ""
	}
	for _, m := range h.env.Network.Members() {
		if entry.NodeIDOf(m.Name) == id {
			return m.Name
		}
	}
	return ""
}

// resultsToCompare checks the inputs that tasks were told for the group's own keys against the host's state.
// The tasks are the next to be stored: once they are, the store has their word for what those keys held.
func (e *Engine) resultsToCompare(tasks []*schedule.Task) ([]compare.Result, error) {
	results := make([]compare.Result, len(tasks))
	stored, _ := e.store.Position()
	for i, t := range tasks {
		results[i].Outcome, results[i].Sums = t.Outcome, &t.Sums
		for _, input := range t.Borrowed {
			claim := &t.Entry.Claims[input.Claim]
			if _, since := e.env.Network.Placement().At(claim.Address, t.Entry.Position); since > min(stored, claim.Writer) {
				continue // a move has brought the key since, and the host's own runs do not tell its value
			}
			own, err := e.ownValue(claim, tasks[:i], stored)
			if err != nil {
				return nil, err
			}
			if own == input.Value {
				continue
			}
			e.Contradicted(store.Contradiction{Key: claim.Key, Found: input.Value, Stored: own})
			if results[i].Corrected == nil {
				results[i].Corrected = map[int]common.Hash{}
			}
			results[i].Corrected[input.Claim] = own
		}
	}
	return results, nil
}

// ownValue returns what the writer of one of the group's keys left there. It is one of the tasks, or else it is stored.
func (e *Engine) ownValue(claim *entry.Claim, tasks []*schedule.Task, stored entry.Position) (common.Hash, error) {
	i := sort.Search(len(tasks), func(i int) bool { return tasks[i].Position >= claim.Writer })
	if i < len(tasks) && tasks[i].Position == claim.Writer {
		return tasks[i].Outcome.Find(&claim.Key).After, nil
	}
	return e.store.Get(claim.Key, stored)
}

// lookUpOverdue fetches the settlements that are missing of the entries up to a position. Replies to Follow
// bring only those that the relay still has in its memory. If the relays do not answer, the next look tries again.
func (e *Engine) lookUpOverdue(through entry.Position) {
	ctx, cancel := context.WithTimeout(e.ctx, maxWait)
	defer cancel()
	s := &e.settlements
	for after := entry.Position(0); after < through; {
		s.mu.Lock()
		s.lookedUp = max(s.lookedUp, through)
		e.metrics.settlementsMissed.Add(float64(s.Forget(e.store.Oldest())))
		overdue := slices.DeleteFunc(s.Awaited(after, maxUnsettled), func(p entry.Position) bool { return p > through })
		s.mu.Unlock()
		if len(overdue) == 0 {
			break
		}
		reply, err := peers.Ask(ctx, e.env.Network.Relays(), protocol.Settlements, &protocol.SettlementsRequest{Positions: overdue}, maxWait/4)
		if err != nil {
			break
		}
		e.compareSettlements(reply.Settled)
		after = overdue[len(overdue)-1]
	}
}

// objections are those that a host is putting to the leader: one at a time of each kind, for each suspect.
// They outlast its engines, but not a store that is outvoted.
type objections struct {
	ctx  context.Context // the host's
	mu   sync.Mutex
	open map[objectionKind]objection
}

type objection struct {
	protocol.Objection
	second uint64 // of the entry's block
}

// replaces chooses the first difference of the latest second. The leader counts only hosts that name the same position,
// and replicas choose the same even amid a stream of differences. It ignores those from before a node was cleared.
func (o objection) replaces(other objection) bool {
	return o.second > other.second || o.second == other.second && o.Position < other.Position
}

type objectionKind struct {
	suspect  string
	wrongRun bool
}

// object has the leader told, until it has decided. It does not wait.
func (h *Series) object(o objection) {
	all, kind := &h.objections, objectionKind{o.Suspect, o.WrongRun}
	all.mu.Lock()
	defer all.mu.Unlock()
	earlier, underWay := all.open[kind]
	if !underWay || o.replaces(earlier) {
		all.open[kind] = o
	}
	if underWay {
		return
	}
	h.env.Log.Error("a settlement differs from this host's result", "position", o.Position, "suspect", o.Suspect, "sameInputs", o.WrongRun)
	go func() {
		ctx, cancel := context.WithTimeout(all.ctx, objectFor)
		defer cancel()
		for !h.putObjection(ctx, kind) {
			wait.For(ctx, objectEvery)
		}
	}()
}

// putObjection asks the leader once, and reports whether the objection is closed.
func (h *Series) putObjection(ctx context.Context, kind objectionKind) (closed bool) {
	all := &h.objections
	all.mu.Lock()
	sent, open := all.open[kind]
	all.mu.Unlock()
	if !open {
		return true
	}
	reply, _, err := peers.AskLeader(ctx, h.env.Network, protocol.Object, &sent.Objection)

	all.mu.Lock()
	defer all.mu.Unlock()
	closed = ctx.Err() != nil || err == nil && reply.Decided && all.open[kind] == sent
	if closed {
		delete(all.open, kind)
	}
	return closed
}

func (o *objections) describe(health *protocol.HealthReply) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, open := range o.open {
		health.Objections = append(health.Objections, open.Objection)
	}
}

// Confirmed returns how far other nodes' settlements agree with the results of all the engine's entries after a position.
func (e *Engine) Confirmed(after entry.Position) entry.Position {
	e.settlements.mu.Lock()
	defer e.settlements.mu.Unlock()
	return e.settlements.Confirmed(after)
}

// Agreed notes that another replica has the same results up to a position.
func (e *Engine) Agreed(at entry.Position) {
	e.settlements.mu.Lock()
	defer e.settlements.mu.Unlock()
	e.settlements.Agreed(at)
}

// Began returns where the store ended when the engine began.
func (e *Engine) Began() entry.Position { return e.settlements.began }

// Uses reports whether the engine writes to a store.
func (e *Engine) Uses(s *store.Store) bool { return e.store == s }

// Contradicted raises the alarm. If the fault is this host's, the next audit says so.
func (h *Series) Contradicted(c store.Contradiction) {
	h.metrics.contradictions.Inc()
	h.env.Log.Error("an entry ran on another value than the store has",
		"address", c.Key.Address, "kind", c.Key.Kind, "slot", c.Key.Slot, "found", c.Found, "stored", c.Stored)
}

// A Sample is an outcome that other groups have worked out too.
type Sample struct {
	Position entry.Position
	Groups   []entry.Group
	Digest   uint64
}

// sample notes one of the finished tasks for the audit, unless one is waiting.
func (e *Engine) sample(tasks []*schedule.Task) {
	if e.shared.Load() != nil {
		return
	}
	if i := slices.IndexFunc(tasks, func(t *schedule.Task) bool { return !t.IsAccepted() && len(t.Entry.Groups) > 1 }); i >= 0 {
		e.shared.Store(&Sample{tasks[i].Entry.Position, tasks[i].Entry.Groups, tasks[i].Outcome.Digest})
	}
}

// TakeSample returns a recent one, or nil. It returns each only once.
func (e *Engine) TakeSample() *Sample { return e.shared.Swap(nil) }
