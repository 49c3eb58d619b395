package finish_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/evm/execute"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// A forerunner runs each entry on the true inputs, unless it has a wrong count.
type forerunner struct {
	name       string
	x          *execute.Executor
	wrongCount bool
	isFrozen   bool
	isBehind   bool // it has run nothing
	asked      int
}

func (n *network) addForerunners(count int) {
	for i := range count {
		f := &forerunner{name: fmt.Sprint("forerunner-", i), x: execute.NewIndependent(cluster.DevChainID)}
		n.forerunners, n.listed = append(n.forerunners, f), append(n.listed, cluster.Node{Name: f.name, Addr: f.name + ":1"})
	}
	n.moveHome()
	n.pass(time.Millisecond)
}

func (d *node) Runs(name string, request *protocol.RunsRequest, done func(*protocol.RunsReply, error)) {
	f := d.forerunners[slices.IndexFunc(d.forerunners, func(f *forerunner) bool { return f.name == name })]
	reply := &protocol.RunsReply{Runs: make([]protocol.Forerun, len(request.Wanted))}
	switch f.asked += len(request.Wanted); {
	case f.isFrozen:
		return
	case f.isBehind:
		d.clock.After(protocol.RunsPatience, func() { done(reply, nil) })
		return
	}
	for i, wanted := range request.Wanted {
		work := *d.works[wanted.Position-1]
		if f.wrongCount && work.Entry.Claims[1].Writer != 0 {
			work.Inputs = slices.Clone(work.Inputs)
			work.Inputs[1][0]++
		}
		tx, _ := evm.Decode(work.Entry.Raw, work.Entry.Sender)
		o := f.x.Run(&work, &tx.Message, func(common.Hash) ([]byte, bool) { return code, true })
		run := &reply.Runs[i]
		if run.State, run.Sum = protocol.RunDone, f.x.Sum(&work, o); wanted.Detail >= protocol.WithInputs {
			run.Inputs = work.AppendInputs(nil)
		}
		if wanted.Detail == protocol.WithOutcome {
			run.Outcome = o.AppendRun(nil)
		}
	}
	d.later(func() { done(reply, nil) })
}

func TestOneFrozenForerunnerOfThreeCostsNothing(t *testing.T) {
	n := start(t, 1, 2)
	n.addForerunners(3)
	n.forerunners[0].isFrozen = true
	for i := range 200 {
		d := n.nodes[i%2]
		a := d.call(i, nil)
		n.pass(roundTrips)
		d.logs(a, i+1)
	}
	if counts := n.nodes[0].Counts.Agreement; counts.Reruns > 0 || counts.Foreruns != 100 || n.forerunners[0].asked > 10 {
		t.Errorf("%+v, and the frozen one was asked for %d runs", counts, n.forerunners[0].asked)
	}
}

func TestTwoFrozenForerunnersOfThreeCostNothingToACallThatHasItsInputs(t *testing.T) {
	n := start(t, 1, 1)
	n.addForerunners(3)
	n.forerunners[0].isFrozen, n.forerunners[1].isFrozen = true, true
	d := n.nodes[0]
	for i := range 20 {
		a := d.call(i, nil)
		n.pass(roundTrips)
		d.logs(a, i+1)
	}
	if counts := d.Counts.Agreement; counts.Reruns > 0 {
		t.Errorf("%+v", counts)
	}
}

// The writer's node is alive, and only behind. A finisher that had never counted on forerunners would wait for it.
func TestAWriterIsSoonBorrowedOnceForerunnersHaveStopped(t *testing.T) {
	n := start(t, 1, 2)
	n.addForerunners(2)
	n.runTakes = 400 * time.Millisecond
	n.nodes[0].call(0, nil)
	n.pass(roundTrips)
	n.runTakes, n.forerunners[0].isFrozen, n.forerunners[1].isFrozen = 0, true, true
	reader := n.nodes[1]
	a := reader.call(1, nil)
	n.pass(200 * time.Millisecond)
	reader.logs(a, 2)
}

func TestTheLeaderIsSeldomAskedForInputsWhileForerunnersAreOnlyLate(t *testing.T) {
	n := start(t, 1, 2)
	n.addForerunners(2)
	n.runTakes = 100 * time.Millisecond
	n.nodes[0].call(0, nil)
	n.pass(roundTrips)
	n.runTakes, n.forerunners[0].isBehind, n.forerunners[1].isBehind = 0, true, true
	reader := n.nodes[1]
	a := reader.call(1, nil)
	n.pass(150 * time.Millisecond)
	if reader.logs(a, 2); reader.questions > 10 || reader.Counts.Borrowed > 0 {
		t.Errorf("%+v, and %d questions", reader.Counts, reader.questions)
	}
}

// The writer's finisher never settles it.
func TestInputsFromTwoForerunnersNeedNoSettlement(t *testing.T) {
	n := start(t, 1, 2)
	n.addForerunners(3)
	n.forerunners[0].wrongCount = true
	n.nodes[0].placeAndPause(0)
	reader := n.nodes[1]
	chain := reader.callUnpredicted(10)
	n.pass(roundTrips)
	if reader.logs(chain[9], 11); reader.questions+reader.pages > 0 || reader.Counts.Foretold != 1 || len(n.objections) > 0 {
		t.Errorf("%+v, %d questions, and the objections %+v", reader.Counts, reader.questions, n.objections)
	}
}

// If it were, that forerunner's run would match the finisher's.
func TestNoInputIsTakenFromOneForerunner(t *testing.T) {
	n := start(t, 1, 2)
	n.addForerunners(2)
	n.forerunners[0].wrongCount, n.forerunners[1].isFrozen = true, true
	n.nodes[0].placeAndPause(0)
	reader := n.nodes[1]
	a := reader.call(1, nil)
	n.pass(3 * entry.BlockInterval)
	reader.logs(a, 2)
}

func TestTwoForerunnersOutvoteAFinisherAndOneIsOutvoted(t *testing.T) {
	for name, fault := range faults {
		for _, wrong := range []string{"node-0", "forerunner-0"} {
			t.Run(name+"/"+wrong, func(t *testing.T) {
				n := start(t, 1, 1)
				n.addForerunners(2)
				d, x := n.nodes[0], n.forerunners[0].x
				if wrong == d.name {
					x = d.own
				}
				x.Miscompute = wrongAt(20, fault)
				chain := d.callUnpredicted(100)
				n.pass(3 * roundTrips)
				d.logs(chain[99], 100)
				n.areAllSettled()
				n.objectsOnlyTo(wrong)
			})
		}
	}
}

func TestNobodyWaitsLongForForerunnersThatAreBehindOrFrozen(t *testing.T) {
	for _, isFrozen := range []bool{false, true} {
		n := start(t, 1, 1)
		n.addForerunners(2)
		for _, f := range n.forerunners {
			f.isBehind, f.isFrozen = true, isFrozen
		}
		d := n.nodes[0]
		first := d.call(0, nil)
		n.pass(3 * roundTrips)
		d.logs(first, 1)
		for i := range 50 {
			a := d.call(i+1, nil)
			n.pass(roundTrips)
			d.logs(a, i+2)
		}
		if isFrozen {
			continue
		}
		n.forerunners[0].isBehind = false
		for range 20 {
			d.call(0, nil)
			n.pass(roundTrips)
		}
		if counts := d.Counts.Agreement; counts.Reruns > 60 {
			t.Errorf("a forerunner that has caught up is not used: %+v", counts)
		}
	}
}
