// Package agreement finds, for one run of an entry, a run on another machine with the same checksum. See entry.Summer.
//
// The caller opens a Case for an entry, and later begins it, as a rule with a run of its own. A Panel then gathers other runs:
//
//   - from forerunners, which it asks as soon as the case is open. They take their inputs from the log and from themselves;
//   - if those are absent, late or not enough, from any node, which gets the caller's inputs. See protocol.Rerun.
//
// It goes on until two runs agree, so a difference is decided by a third. That outcome counts once the caller knows its own inputs
// to be agreed too. The caller then closes the case, and the panel objects to each node whose run has differed.
//
// A Panel is a step function. Its driver calls Flush after each step.
package agreement

import (
	"bytes"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/fair"
	"weft.dev/weft/internal/platform/step"
)

// A World is the other nodes. No method blocks or calls back before it returns.
type World interface {
	// Roster returns the same pointer for as long as the list of nodes is the same.
	Roster() *Roster
	// Runs and Rerun try one node, once. They may take as long as that node is paused.
	Runs(node string, request *protocol.RunsRequest, done func(*protocol.RunsReply, error))
	Rerun(node string, request *protocol.RerunRequest, done func(*protocol.RerunReply, error))
	// Object tells the leader.
	Object(*protocol.Objection)
	// TellStandoff tells the operator.
	TellStandoff(Standoff)
}

// A Caller is whoever opens the cases. The panel calls it within a step.
type Caller interface {
	// Work returns the entry and the caller's inputs, of a case that has begun or is anticipated. It may use that memory again.
	Work(*Case) entry.Work
	// TakeInputs gives the inputs that two forerunners agree on, at most once, to a case that wanted them and has not begun.
	TakeInputs(*Case, entry.RunInputs)
	// Decided is called once, when Agreed is set.
	Decided(*Case)
	// FetchCode calls then with the code that is to be had, out of some that the work uses.
	FetchCode(of []*Case, hashes []common.Hash, then func(code [][]byte))
	// Patience is how long an answer that needs no work may take.
	Patience() time.Duration
}

// A Case is the search for the agreed outcome of one entry. Its caller sets the first fields.
type Case struct {
	Position entry.Position
	Gas      uint64 // that a run may take
	Owner    any
	// Client is whom its reruns are charged to. Clients take turns, and the cases of one go in order.
	Client uint64
	// Helper, unless it is nil, is a node whose results of precompiles the caller's own run may use.
	Helper *Node
	// Detail is what forerunners are asked for: more than the checksum if the caller lacks inputs, or will make no run.
	// A case of protocol.Signers has no outcome, and is never opened.
	Detail protocol.Detail

	// Agreed has the outcome, and Second is the other node that got it. They are set once, and never before the case has begun.
	Agreed *Run
	Second *Node

	runs     []Run // at most one of each node
	room     [2]Run
	hasBegun bool
	isClosed bool
	isVoided bool
	// isDisputed means that it has had runs that differ.
	isDisputed bool

	openedAt    time.Duration
	expected    []*link // the forerunners that it waits for
	expecting   [protocol.AskedForerunners]*link
	isOverdue   bool // so it no longer waits only for those
	hasInputs   bool // the caller has had them
	hasRecalled bool // it has asked forerunners that agree for their outcome

	anticipated uint64  // a checksum with the work that was sent before it began, or 0
	asked       []*link // for a rerun, since it last ran out of nodes
	isRerunning bool    // it is in line for a rerun, or waits for one that is not overdue
	tries       uint8   // each doubles its patience
	// wasPutOff means that one of those asked is on another machine, and is alive, but too busy.
	wasPutOff bool
	// shared is the caller's machine, if no other answers. Two of its processes may then agree. See Roster.StandsAlone.
	shared string
}

// A Run is one node's computation of an entry.
type Run struct {
	By  *Node
	Sum uint64
	// Outcome is nil, or whole.
	Outcome *entry.Outcome
	// Checksums are the Outcome's, as the Sum covers them.
	Checksums entry.Checksums

	helper    *Node // see Case
	isForerun bool
	inputs    entry.RunInputs
	packed    entry.RunOutcome // until it is needed
}

// Counts are totals since the panel began.
type Counts struct {
	Foreruns    uint64 // cases in which a forerunner's run was one of the two that agreed
	Reruns      uint64 // runs that other nodes were asked to make
	Hedges      uint64 // those of them that followed one which was overdue
	Differences uint64 // runs that differed from an agreed one, on the same inputs
}

// A Panel is not safe for concurrent use.
type Panel struct {
	Counts Counts

	clock  *step.Clock
	world  World
	caller Caller
	seed   uint64
	summer entry.Summer

	roster               *Roster
	runners, forerunners []*link // in the order of preference
	own                  link    // to the caller's node, which repeats a helped run without help
	objectedAt           map[string]time.Duration
	isRepeating          bool // a helped run that has lost

	awaited  step.FIFO[awaited]         // the light cases that have begun, and wait for forerunners
	lines    [weights]fair.Queue[*Case] // for a rerun
	lined    int64                      // numbers those
	disputes step.FIFO[dispute]         // oldest first; some are decided
	sentAt   time.Duration
}

// New returns a panel without cases. The seed chooses which of equal nodes it prefers.
func New(clock *step.Clock, world World, caller Caller, seed uint64) *Panel {
	return &Panel{clock: clock, world: world, caller: caller, seed: seed, objectedAt: map[string]time.Duration{}}
}

// Roster returns the list of nodes, as of the last Flush.
func (p *Panel) Roster() *Roster {
	if p.roster == nil {
		p.followRoster()
	}
	return p.roster
}

// Anticipate has the rerun made beside the caller's own run, on the inputs that the caller expects, unless the case waits for forerunners.
// Whether the entry is doomed must be known, since no checksum shows that.
func (p *Panel) Anticipate(c *Case) {
	if len(c.expected) == 0 && len(c.runs) == 0 && c.anticipated == 0 {
		p.lineUp(c)
	}
}

// WasMisled reports whether a rerun may have been asked for on other inputs than those of the first run, given its Sum. The caller then opens another case.
// It compares all bits. A rerun of other inputs that passed for one of the same would have a healthy node put in quarantine.
func (p *Panel) WasMisled(c *Case, sum uint64) bool {
	if c.anticipated == 0 || sum == 0 {
		return c.anticipated != 0
	}
	work := p.caller.Work(c)
	return p.summer.Sum(&work, new(entry.Outcome)) != c.anticipated
}

// Begin says that the caller has all its inputs. It gives the first run, unless that has no Sum.
func (p *Panel) Begin(c *Case, first Run) {
	if c.hasBegun = true; first.Sum != 0 {
		if first.By == p.roster.Self {
			first.helper = c.Helper
		}
		c.add(first)
	}
	if p.advance(c); c.Agreed == nil && len(c.expected) > 0 {
		p.await(c)
	}
}

// Void ends a case whose caller has had wrong inputs. It shows nothing about any node.
func (c *Case) Void() { c.isVoided = true }

// Close ends a case that is decided, and whose caller knows that its own inputs were right.
func (p *Panel) Close(c *Case) {
	c.isClosed = true
	for i := range c.runs {
		p.judge(c, &c.runs[i])
	}
	c.Owner = nil // a request to a paused node may keep the case for long
}

func (c *Case) isOpen() bool { return c.Agreed == nil && !c.isVoided }

func (c *Case) add(r Run) {
	if c.runs == nil {
		c.runs = c.room[:0]
	}
	if i := slices.IndexFunc(c.runs, func(old Run) bool { return old.By.ID == r.By.ID && old.Sum == r.Sum }); i >= 0 && r.Outcome == nil {
		r.Outcome, r.Checksums = c.runs[i].Outcome, c.runs[i].Checksums
	}
	c.drop(r.By)
	c.runs = append(c.runs, r)
}

func (c *Case) drop(by *Node) {
	c.runs = slices.DeleteFunc(c.runs, func(r Run) bool { return r.By.ID == by.ID })
}

// take adds another node's run.
func (p *Panel) take(c *Case, r Run) {
	switch {
	case c.isVoided:
	case c.isClosed:
		p.judge(c, &r)
	case c.Agreed != nil:
		c.runs = append(c.runs, r) // which leaves Agreed as it is
	default:
		c.add(r)
	}
}

// advance is called whenever a case has had news.
func (p *Panel) advance(c *Case) {
	switch {
	case !c.isOpen():
	case !c.hasBegun:
		p.tellInputs(c)
	case p.decide(c):
		p.caller.Decided(c)
	case slices.ContainsFunc(c.expected, (*link).isPrompt) && !c.isOverdue:
	default:
		p.noteDispute(c)
		p.lineUp(c)
	}
}

func (p *Panel) lineUp(c *Case) {
	if !c.isRerunning {
		c.isRerunning = true
		p.push(c)
	}
}

func (p *Panel) tellInputs(c *Case) {
	if c.hasInputs || c.Detail == protocol.SumOnly {
		return
	}
	if a, _ := c.findPair(func(a, b *Run) bool { return len(a.inputs) > 0 && bytes.Equal(a.inputs, b.inputs) }); a != nil {
		c.hasInputs = true
		p.caller.TakeInputs(c, a.inputs)
	}
}

// findPair returns two runs that pass a test, and of which neither has taken anything from the other's machine.
func (c *Case) findPair(test func(a, b *Run) bool) (_, _ *Run) {
	for i := range c.runs {
		for k := range i {
			a, b := &c.runs[k], &c.runs[i]
			areApart := a.isApartFrom(b.By) && b.isApartFrom(a.By)
			if (areApart || c.mayShare() && !a.wasHelpedBy(b.By) && !b.wasHelpedBy(a.By)) && test(a, b) {
				return a, b
			}
		}
	}
	return nil, nil
}

// isApartFrom reports whether a node's machine has had no part in a run.
func (r *Run) isApartFrom(n *Node) bool {
	return r.By.Machine != n.Machine && (r.helper == nil || r.helper.Machine != n.Machine)
}

// mayShare reports whether two processes of the caller's machine do. They never outvote another machine: of two that differ, either may be wrong.
func (c *Case) mayShare() bool { return c.shared != "" && !c.hasRunOutside(c.shared) }

func (c *Case) hasRunOutside(machine string) bool {
	return slices.ContainsFunc(c.runs, func(r Run) bool { return r.By.Machine != machine })
}

func (r *Run) wasHelpedBy(n *Node) bool { return r.helper != nil && r.helper.ID == n.ID }

// decide reports whether two runs agree, and their outcome is at hand.
//
// Two forerunners outweigh any other two. They have each found the inputs, where a rerun has only been given the caller's.
func (p *Panel) decide(c *Case) bool {
	a, b := c.findPair(func(a, b *Run) bool { return a.Sum == b.Sum && a.isForerun && b.isForerun })
	if a == nil {
		a, b = c.findPair(func(a, b *Run) bool { return a.Sum == b.Sum })
	}
	if a == nil {
		return false
	}
	sum, needsOutcome := a.Sum, c.Detail != protocol.Signers
	i := slices.IndexFunc(c.runs, func(r Run) bool { return r.Sum == sum && (r.Outcome != nil || !needsOutcome) })
	if i < 0 {
		i = slices.IndexFunc(c.runs, func(r Run) bool { return r.Sum == sum && len(r.packed) > 0 })
	}
	switch {
	case i < 0:
		p.recall(c, sum)
		return false
	case needsOutcome && c.runs[i].Outcome == nil && !p.unpack(c, &c.runs[i]):
		c.drop(c.runs[i].By)
		return p.decide(c)
	}
	if c.Agreed, c.Second = &c.runs[i], b.By; c.Agreed != a && c.Agreed.By.Machine == b.By.Machine {
		c.Second = a.By
	}
	if a.isForerun || b.isForerun {
		p.Counts.Foreruns++
	}
	return true
}

// unpack reports whether a run's outcome is the one that its checksum is of.
func (p *Panel) unpack(c *Case, r *Run) bool {
	work := new(p.caller.Work(c))
	var err error
	if r.isForerun {
		if work, err = r.inputs.Unpack(work.Entry); err != nil {
			return false
		}
	}
	if r.Outcome, err = r.packed.Unpack(work); err != nil || p.summer.Sum(work, r.Outcome) != r.Sum {
		return false
	}
	r.Checksums = p.summer.Last
	return true
}

// The leader is told of one node at most once in objectEvery.
const objectEvery = time.Second

// judge objects to a run that differs from the agreed one. Another node's run on other inputs may only have built on a wrong one, or have been given them.
func (p *Panel) judge(c *Case, r *Run) {
	isWrongRun := entry.HaveSameWork(r.Sum, c.Agreed.Sum)
	if r.Sum == c.Agreed.Sum || !isWrongRun && r.By.ID != p.roster.Self.ID {
		return
	}
	if p.Counts.Differences++; isWrongRun && r.helper != nil {
		p.repeat(c, p.own.Node, r.helper)
	} else {
		p.object(c, r.By, isWrongRun)
	}
}

// repeat finds whose fault a helped run is, by having each of its nodes make it alone. It takes one case at a time.
// If both get it right, the fault has passed. Nobody is blamed then, since one faulty machine must stop no node of another.
func (p *Panel) repeat(c *Case, nodes ...*Node) {
	if p.isRepeating {
		return
	}
	b := new(batch)
	p.addTo(b, c)
	p.isRepeating = true
	p.repeatAt(c, &b.request, nodes)
}

func (p *Panel) repeatAt(c *Case, request *protocol.RerunRequest, nodes []*Node) {
	p.world.Rerun(nodes[0].Name, request, func(reply *protocol.RerunReply, err error) {
		switch {
		case err != nil || len(reply.Runs) != 1 || reply.Runs[0].State != protocol.RunDone: // the next such run is repeated too
		case reply.Runs[0].Sum != c.Agreed.Sum:
			p.object(c, nodes[0], true)
		case len(nodes) > 1:
			p.repeatAt(c, request, nodes[1:])
			return
		}
		p.isRepeating = false
	})
}

func (p *Panel) object(c *Case, suspect *Node, isWrongRun bool) {
	now := p.clock.Now()
	if at, has := p.objectedAt[suspect.Name]; has && now-at < objectEvery {
		return
	}
	p.objectedAt[suspect.Name] = now
	for _, l := range slices.Concat(p.runners, p.forerunners) {
		if l.ID == suspect.ID {
			l.shun(now)
		}
	}
	p.world.Object(&protocol.Objection{
		Host: p.roster.Self.Name, Suspect: suspect.Name, Position: c.Position, WrongRun: isWrongRun, Agreed: [2]string{c.Agreed.By.Name, c.Second.Name},
	})
}

// Requests leave at most once in gatherFor.
const gatherFor = 300 * time.Microsecond

// Flush sends what has gathered, and returns when the next step is due.
func (p *Panel) Flush() time.Duration {
	p.followRoster()
	due, now := p.expire(), p.clock.Now()
	if !p.hasLine() && !slices.ContainsFunc(p.forerunners, (*link).hasWanted) {
		return due
	}
	if next := p.sentAt + gatherFor; next > now {
		return min(due, next)
	}
	p.sentAt = now
	p.sendToForerunners()
	return min(due, p.sendReruns())
}
