package sim

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"weft.dev/weft/internal/attempt/agreement"
	"weft.dev/weft/internal/attempt/rerun"
	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/evm/execute"
	"weft.dev/weft/internal/gateway/draft"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/rpc"
)

// A miscomputing is the one machine of a seed that may run entries wrongly. All its nodes get the same entries wrong, and in the same way.
type miscomputing struct {
	machine string
	every   entry.Position // it gets one entry in so many wrong, or none if that is 0
}

// listNodes puts the nodes on one machine, on three, or each on its own.
func (w *world) listNodes() (nodes []cluster.Node) {
	machines := []int{1, 3, len(w.nodes)}[w.report.Seed/8%3]
	for i, n := range w.nodes { // the sequencers come first, so no machine has most of them
		nodes = append(nodes, cluster.Node{Name: n.name, Role: roleOf(n), Addr: fmt.Sprintf("m%d:1", i%machines)})
	}
	return nodes
}

func roleOf(n *node) cluster.Role {
	switch r := n.role.(type) {
	case *sequencer:
		return cluster.Sequencer
	case *host:
		return cluster.Host
	case *forerunner:
		return cluster.Forerunner
	case *predictor:
		if r.gateway != nil {
			return cluster.Gateway
		}
	}
	return cluster.Lane
}

func (n *node) Roster() *agreement.Roster {
	if n.roster == nil {
		var forerunners []string
		for i := range n.w.forerunners { // each node begins with another
			forerunners = append(forerunners, n.w.forerunners[(i+slices.Index(n.w.nodes, n))%len(n.w.forerunners)].name)
		}
		n.roster = agreement.NewRoster(n.name, n.w.listNodes(), forerunners)
	}
	return n.roster
}

func (w *world) nodeNamed(name string) *node {
	return w.nodes[slices.IndexFunc(w.nodes, func(n *node) bool { return n.name == name })]
}

// miscompute has a machine run some entries wrongly for a while.
func (w *world) miscompute() {
	if w.prunes {
		return
	}
	w.miscomputeOn(pick(w, []*node{pick(w, w.nodes), pick(w, w.predictors).node, pick(w, w.groups)[0].node}), pick(w, []entry.Position{1, 3, 20}))
	w.later(func() { w.wrong.every = 0 })
}

func (w *world) miscomputeOn(n *node, every entry.Position) {
	w.wrong = miscomputing{cmp.Or(w.wrong.machine, n.Roster().Self.Machine), every}
	w.mark("fault: a machine computes wrongly", w.wrong.machine, "one entry in", every)
}

func (n *node) getsWrong(p entry.Position) bool {
	wrong := n.w.wrong
	return wrong.every != 0 && p%wrong.every == 0 && n.Roster().Self.Machine == wrong.machine
}

// withOwnExecutor is withExecutor for a run that the rule of agreement must check.
func (n *node) withOwnExecutor(use func(*execute.Executor)) {
	n.w.withExecutor(func(x *execute.Executor) {
		x.Miscompute = n.spoilRun
		use(x)
		x.Miscompute = nil
	})
}

// spoilRun gives a wrong value to a write, a false void, or a wrong receipt.
func (n *node) spoilRun(e *entry.Entry, r *evm.Result) {
	if !n.getsWrong(e.Position) {
		return
	}
	n.w.report.Marks[fmt.Sprint("fault: a ", roleOf(n), " runs an entry wrongly")]++ // too often for the trace
	written := slices.IndexFunc(r.Accesses, func(a evm.Access) bool { return a.Key.Kind == entry.Storage && a.After != a.Before })
	switch kind := e.Position / n.w.wrong.every % 4; {
	case kind < 2 && written >= 0:
		r.Accesses[written].After[31] ^= 8 // which no forerunner does
	case kind == 2:
		r.Aborted = true
	default:
		r.GasUsed++
	}
}

// misread returns a transaction with another sender or authority, if the node gets those wrong, and otherwise nil.
func (n *node) misread(raw []byte) *evm.Tx {
	if n.w.wrong.every == 0 {
		return nil
	}
	tx, err := evm.Check(raw, chainID)
	if err != nil || !n.getsWrong(entry.Position(tx.Hash[0])) || tx.Nonce > 0 && tx.Hash[1]%4 != 0 {
		return nil
	}
	list := tx.Authorities(chainID)
	if len(list) > 0 {
		list[0].Authority[9] ^= 1
	} else {
		tx.From[9] ^= 1
	}
	tx.Delegations = entry.NewDelegations(false, list)
	return tx
}

// checkSender takes each new entry. The replay at the end would find a wrong sender too, but the true one's later nonces never get that far.
func (w *world) checkSender(e *entry.Entry) {
	if w.wrong.machine == "" {
		return
	}
	if tx, err := evm.Check(e.Raw, chainID); err == nil && tx.From != e.Sender {
		failf("P2: entry %d has the sender %v, but %v has signed it", e.Position, e.Sender, tx.From)
	}
}

// doTask has a gateway's core recover some signers wrongly.
func (n *node) doTask(worker *draft.Worker, t *draft.Task) {
	worker.Do(t)
	if !t.Checks || t.IsGivenBack() || t.Invalid != nil {
		return
	}
	if tx := n.misread(t.Tx.Raw); tx != nil {
		n.w.mark("fault: a gateway misreads a signature", n)
		t.Tx, t.Draft.Run, t.Draft.Reads = tx, nil, nil
	}
}

// spoilAnswer stands for a host's wrong run, in what it tells a finisher. Its store stays right, so that the rest of the run can be checked.
func (w *world) spoilAnswer(o *entry.Outcome) {
	by := w.nodes[slices.IndexFunc(w.nodes, func(n *node) bool { return entry.NodeIDOf(n.name) == o.Answerer })]
	if !by.getsWrong(o.Position) || o.Verdict == entry.Void {
		return
	}
	w.mark("fault: a host answers with a wrong outcome", by, o.Position)
	o.GasUsed, o.Digest = o.GasUsed+1, o.Digest+1
	if o.Outputs = slices.Clone(o.Outputs); len(o.Outputs) > 2 && o.Outputs[len(o.Outputs)-1] > 3 {
		o.Outputs[len(o.Outputs)-1] ^= 2
	}
}

var errNoAnswer = errors.New("the connection has broken")

// callOnce gives up on a node as a connection does.
func callOnce[T any](o remote, to *node, serve func(reply func(*T, status)), done func(*T, error)) {
	fallible(o, func() (*T, error) {
		reply, s := call(o.node, to, time.Second, serve)
		if s != answered {
			return nil, errNoAnswer
		}
		return reply, nil
	}, done)
}

// Rerun sends the request's bytes, so that the other node has only what the wire has.
func (o remote) Rerun(name string, request *protocol.RerunRequest, done func(*protocol.RerunReply, error)) {
	to := o.w.nodeNamed(name)
	encoded, err := request.MarshalMsg(nil)
	must(err)
	callOnce(o, to, func(reply func(*protocol.RerunReply, status)) {
		to.spawn(func() { reply(to.answerRerun(encoded), answered) })
	}, done)
}

func (n *node) answerRerun(encoded []byte) (reply *protocol.RerunReply) {
	request := new(protocol.RerunRequest)
	must(rpc.Decode(encoded, request))
	if n.rerunCodes == nil {
		n.rerunCodes = codeMap{}
	}
	var gas uint64
	var err error
	n.withOwnExecutor(func(x *execute.Executor) { reply, gas, err = rerun.Answer(x, n.rerunCodes, request) })
	if must(err); len(reply.Missing) > 0 {
		n.w.mark("second run lacks code", n)
	}
	for i, wanted := range request.Wanted {
		if wanted.Detail != protocol.Signers {
			continue
		}
		if tx := n.misread(wanted.Entry.Raw); tx != nil {
			reply.Runs[i].Sum = rerun.SumOfSigners(tx.Hash, tx.From, tx.Delegations.Authorizations())
		}
	}
	n.spend(runTime + time.Duration(gas)*n.w.gasTime)
	return reply
}

func (o remote) Runs(name string, request *protocol.RunsRequest, done func(*protocol.RunsReply, error)) {
	to := o.w.nodeNamed(name)
	callOnce(o, to, func(reply func(*protocol.RunsReply, status)) { to.role.(*forerunner).runs(request, reply) }, done)
}

func (o remote) TellStandoff(s agreement.Standoff) {
	o.w.mark("two machines differ, and wait for a third", o, s.Position)
}

// Object has a gateway or a lane stopped and mended, half of the time. Otherwise the node goes on, as one that is spared does.
func (o remote) Object(objection *protocol.Objection) {
	w, suspect := o.w, o.w.nodeNamed(objection.Suspect)
	if f, _ := suspect.role.(*forerunner); suspect.Roster().Self.Machine != w.wrong.machine && (f == nil || !f.hasEverErred) {
		failf("%v objects to %v, which has computed nothing wrongly: %+v", o, suspect, objection)
	}
	w.mark(fmt.Sprint("finisher objects to a ", roleOf(suspect)), o, suspect, objection.Position)
	if _, isPredictor := suspect.role.(*predictor); isPredictor && w.chance(0.5) {
		w.schedule(w.between(ms, 50*ms), func() {
			w.wrong.every = 0
			w.crash("a node in quarantine", suspect)
		})
	}
}
