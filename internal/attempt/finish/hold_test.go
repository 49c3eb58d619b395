package finish_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/lru"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/attempt/agreement"
	"weft.dev/weft/internal/attempt/finish"
	"weft.dev/weft/internal/attempt/rerun"
	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/evm/execute"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/rpc"
)

var errPruned = rpc.Errorf(rpc.Pruned, "pruned")

// An other is a node that makes second runs, one request at a time.
type other struct {
	x      *execute.Executor
	codes  *lru.SizeConstrainedCache[common.Hash, []byte]
	takes  time.Duration // for each entry
	freeAt time.Duration
	isDead bool
	runs   int
}

// The others, in the order in which finishers ask them.
var otherRoles = []cluster.Role{cluster.Gateway, cluster.Relay, cluster.History, cluster.Host, cluster.Sequencer}

func (n *network) addOthers() {
	n.others = map[string]*other{}
	for _, role := range otherRoles {
		name := string(role)
		n.listed = append(n.listed, cluster.Node{Name: name, Role: role, Addr: name + ":1"})
		n.others[name] = &other{x: execute.NewIndependent(cluster.DevChainID), codes: lru.NewSizeConstrainedCache[common.Hash, []byte](1 << 20)}
		n.others[name].codes.Add(crypto.Keccak256Hash(code), code)
	}
}

// moveHome puts nodes on the finishers' machine.
func (n *network) moveHome(names ...string) {
	for i := range n.listed {
		if slices.Contains(names, n.listed[i].Name) {
			n.listed[i].Addr = "home:2"
		}
	}
	for _, d := range n.nodes {
		d.roster = nil
	}
}

func (d *node) Roster() *agreement.Roster {
	if d.roster == nil {
		var forerunners []string
		for _, f := range d.forerunners {
			forerunners = append(forerunners, f.name)
		}
		d.roster = agreement.NewRoster(d.name, append(slices.Clone(d.listed), cluster.Node{Name: d.name, Addr: "home:1"}), forerunners)
	}
	return d.roster
}

func (d *node) Rerun(name string, request *protocol.RerunRequest, done func(*protocol.RerunReply, error)) {
	o := d.others[name]
	if o == nil || o.isDead {
		d.later(func() { done(nil, errors.New("connection refused")) })
		return
	}
	reply, _, err := rerun.Answer(o.x, o.codes, request)
	o.runs, o.freeAt = o.runs+len(request.Wanted), max(o.freeAt, d.clock.Now())+o.takes*time.Duration(len(request.Wanted))
	d.clock.After(o.freeAt-d.clock.Now(), func() { d.later(func() { done(reply, err) }) })
}

func (d *node) TellStandoff(agreement.Standoff) {}

func (d *node) Object(o *protocol.Objection) { d.objections = append(d.objections, *o) }

// ownCounts leaves out those of second runs.
func (d *node) ownCounts() finish.Counts {
	counts := d.Counts
	counts.Agreement = agreement.Counts{}
	return counts
}

// faults are ways to get an entry wrong.
var faults = map[string]func(*evm.Result){
	"gas":   func(r *evm.Result) { r.GasUsed++ },
	"event": func(r *evm.Result) { r.Logs[0].Data[0]++ },
	"void":  func(r *evm.Result) { r.Aborted = true },
	"write": func(r *evm.Result) {
		r.Accesses[slices.IndexFunc(r.Accesses, func(a evm.Access) bool { return a.Key == count })].After[0]++
	},
}

func wrongAt(p entry.Position, fault func(*evm.Result)) func(*entry.Entry, *evm.Result) {
	return func(e *entry.Entry, r *evm.Result) {
		if e.Position == p {
			fault(r)
		}
	}
}

func (n *network) objectsOnlyTo(suspect string) {
	n.Helper()
	if len(n.objections) != 1 || n.objections[0].Suspect != suspect || !n.objections[0].WrongRun {
		n.Errorf("the objections are %+v, and should be one to %s", n.objections, suspect)
	}
}

// Bug 177. The network checks every outcome and every settlement.
func TestAWrongRunIsOutvotedAndWhatBuiltOnItIsRunAgain(t *testing.T) {
	for name, fault := range faults {
		for _, wrong := range []string{"node-0", "gateway"} {
			t.Run(name+"/"+wrong, func(t *testing.T) {
				for seed := range uint64(10) {
					n := start(t, seed, 1)
					d, x := n.nodes[0], n.others["gateway"].x
					if wrong == d.name {
						x = d.own
					}
					x.Miscompute = wrongAt(20, fault)
					var chain []*finish.Attempt
					for range 20 { // so some are placed, some run and some held when the difference shows
						chain = append(chain, d.call(len(chain), nil))
						chain = append(chain, d.callUnpredicted(9)...)
						n.pass(time.Millisecond)
					}
					n.pass(5 * roundTrips)
					for i, a := range chain {
						d.logs(a, i+1)
					}
					n.areAllSettled()
					if n.objectsOnlyTo(wrong); (d.Counts.Redone > 0) != (wrong == d.name) {
						t.Errorf("%+v", d.Counts)
					}
				}
			})
		}
	}
}

func TestAWrongRunOfABorrowedEntryIsOutvoted(t *testing.T) {
	n := start(t, 1, 2)
	dead, adopter := n.nodes[0], n.nodes[1]
	chain := dead.fallBehind(100, time.Hour)
	dead.paused, adopter.own.Miscompute = true, wrongAt(50, faults["write"])
	adopter.TakeOver(chain[49].Tx, &n.entries[49].Place, nil)
	a := adopter.call(0, nil)
	n.pass(2*entry.BlockInterval + 5*roundTrips)
	adopter.logs(a, 101)
	n.areAllSettled()
	n.objectsOnlyTo(adopter.name)
}

func TestAHostsWrongOutcomeOfAHeavyEntryIsOutvoted(t *testing.T) {
	n := start(t, 1, 1)
	d := n.nodes[0]
	n.others["host"].x.Miscompute = wrongAt(1, faults["gas"])
	heavy := attempt(n.newSender(), 0, 0, nil)
	heavy.ByHosts = true
	d.Finisher.Submit(heavy)
	chain := d.callUnpredicted(10)
	n.pass(4 * roundTrips)
	d.logs(heavy, 1)
	d.logs(chain[9], 11)
	n.areAllSettled()
	n.objectsOnlyTo("host")
}

func TestAResendGetsNoWrongReceiptFromAHost(t *testing.T) {
	for _, isWrong := range []bool{false, true} {
		n := start(t, 1, 2)
		a, follower := n.nodes[0].call(0, nil), n.nodes[1]
		if n.pass(2 * roundTrips); isWrong {
			n.others["host"].x.Miscompute = wrongAt(1, faults["gas"])
		}
		follower.Follow(a.Tx, &n.entries[0].Place, nil)
		if n.pass(2 * roundTrips); len(follower.ended) != 1 || (follower.Counts.Runs > 0) != isWrong {
			t.Errorf("%d have ended: %+v", len(follower.ended), follower.Counts)
		}
	}
}

func TestNothingLeavesWhileNoOtherMachineAnswers(t *testing.T) {
	n := start(t, 1, 1)
	n.moveHome("gateway", "relay")
	n.others["history"].isDead, n.others["host"].isDead, n.others["sequencer"].isDead = true, true, true
	d := n.nodes[0]
	a := d.call(0, nil)
	if n.pass(3 * time.Second); len(d.ended)+len(n.notes) > 0 {
		t.Fatal("an outcome has left on one machine's runs")
	}
	n.others["sequencer"].isDead = false
	n.pass(2 * time.Second)
	if d.logs(a, 1); n.notes[1].Second != entry.NodeIDOf("sequencer") {
		t.Errorf("it is settled as %+v", n.notes[1])
	}
}

// P5: the log needs no other machine, so the loss of one that has only a group must not stop it.
func TestTwoProcessesDoIfTheLogNeedsNoOtherMachineAndNoneAnswers(t *testing.T) {
	n := start(t, 1, 1)
	n.moveHome("gateway", "relay", "history", "sequencer")
	d := n.nodes[0]
	for i, second := range []string{"host", "gateway"} {
		a := d.call(i, nil)
		n.pass(3 * roundTrips)
		if d.logs(a, i+1); n.notes[entry.Position(i+1)].Second != entry.NodeIDOf(second) {
			t.Errorf("%s has not made the second run", second)
		}
		n.others["host"].isDead = true
	}
}

func TestALanesRunIsNotMatchedByTheGatewayWhosePrecompilesItUsed(t *testing.T) {
	n := start(t, 1, 1)
	d := n.nodes[0]
	d.own.Miscompute, n.others["gateway"].x.Miscompute = wrongAt(1, faults["event"]), wrongAt(1, faults["event"])
	a := attempt(n.newSender(), 0, 0, nil)
	a.Helper = "gateway"
	d.Finisher.Submit(a)
	n.pass(3 * roundTrips)
	d.logs(a, 1)
}

func TestANodeThatLacksCodeForASecondRunIsSentIt(t *testing.T) {
	n := start(t, 1, 1)
	d := n.nodes[0]
	n.others["gateway"].codes = lru.NewSizeConstrainedCache[common.Hash, []byte](1 << 20)
	chain := d.callUnpredicted(10)
	n.pass(2 * roundTrips)
	if d.logs(chain[9], 10); n.notes[10].Second != entry.NodeIDOf("gateway") {
		t.Errorf("it is settled as %+v", n.notes[10])
	}
}

func TestASilentNodeIsHedgedOnceAndThenGetsNoWork(t *testing.T) {
	n := start(t, 1, 1)
	d, silent := n.nodes[0], n.others["gateway"]
	silent.takes = time.Hour
	for i := range 30 {
		a := d.call(i, nil)
		n.pass(4 * roundTrips)
		d.logs(a, i+1)
	}
	if silent.runs != 1 || d.Counts.Agreement.Hedges != 1 {
		t.Errorf("it was asked for %d runs: %+v", silent.runs, d.Counts)
	}
}

// All the others together make 5,000 runs a second.
func TestSecondRunsSpreadAndDoNotMultiplyUnderLoad(t *testing.T) {
	for _, perSecond := range []int{4000, 10_000} {
		t.Run(fmt.Sprint(perSecond), func(t *testing.T) {
			n := start(t, 1, 1)
			d, runs := n.nodes[0], 0
			for _, o := range n.others {
				o.takes = time.Millisecond
			}
			for range 500 {
				d.callUnpredicted(perSecond / 1000)
				n.pass(time.Millisecond)
			}
			n.pass(time.Second)
			for _, o := range n.others {
				runs += o.runs
			}
			if len(d.ended) != perSecond/2 || runs > len(d.ended)*5/4 {
				t.Errorf("%d have ended, after %d second runs: %+v", len(d.ended), runs, d.Counts)
			}
		})
	}
}
