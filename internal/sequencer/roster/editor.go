// Package roster makes the leader's changes to the roster: of nodes, machines, groups and quarantines, for the operator and the healer.
// Package platform/roster is how every node keeps its copy.
package roster

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	pb "go.etcd.io/raft/v3/raftpb"

	"weft.dev/weft/internal/model/placement"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/model/stored"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/sequencer/consensus"
	"weft.dev/weft/internal/sequencer/order"
	"weft.dev/weft/internal/sequencer/raftloop"
)

const (
	// ChangeTimeout bounds one change, with its wait for the turn.
	ChangeTimeout = 10 * time.Second
	// A node that has not applied a record this long after the leader is not caught up.
	catchUpTime = 200 * time.Millisecond
)

// A Log is what an Editor needs of the rest of the sequencer.
type Log struct {
	Look        func(context.Context) (*View, error) // fails unless a quorum confirms that this sequencer leads
	Applied     func() *protocol.Roster              // nil until the log has a name
	TakesCalls  func() bool
	Proposed    func(revision uint64) // follows the proposal of a roster at once, on the loop
	PrunedBlock func() uint64         // that of the sequencer's relay
	Demote      func(id uint64) error // proposes that a voter become a learner. It runs on the loop
}

// An Editor changes the roster, one change at a time.
//
// Each change is planned on a View while the turn is held, and is proposed only if Raft's term and members are still those from
// before that View. So no change rests on checks of a roster that another has replaced, under this leader or any other.
type Editor struct {
	*raftloop.Loop
	log      Log
	turn     chan struct{} // held by whoever changes the roster
	machines machines
	full     fullGroups
	spared   prometheus.Counter
}

// NewEditor adds the handlers for the operator, the machines' agents and objections.
func NewEditor(loop *raftloop.Loop, log Log) *Editor {
	e := &Editor{Loop: loop, log: log, turn: make(chan struct{}, 1)}
	protocol.ChangeNodes.Handle(e.Env.Server, InTurn(e, e.changeNodes))
	e.serveQuarantines()
	e.serveFleet()
	e.serveFullGroups()
	return e
}

// Every change of the roster is a change of Raft's configuration, if only an
// empty one, and its record holds the whole new roster.
func (e *Editor) proposeRoster(kind pb.ConfChangeType, id uint64, r *protocol.Roster) error {
	data, err := r.MarshalMsg(stored.Begin(nil))
	if err == nil {
		_, err = e.Raft.ProposeChange(kind, id, data)
	}
	if err == nil {
		e.log.Proposed(r.Revision())
	}
	return err
}

// NameLog makes the first record of a new log, which sets it apart from any other. It runs on the loop.
func (e *Editor) NameLog() error {
	r, _ := e.Env.Roster()
	r.Log, r.Past = rand.Uint64()|1, nil
	return e.proposeRoster(pb.ConfChangeUpdateNode, 0, &r)
}

// InTurn runs a handler while no other may change the roster.
func InTurn[Request, Reply any](e *Editor, handle func(context.Context, *Request) (*Reply, error)) func(context.Context, *Request) (*Reply, error) {
	return func(ctx context.Context, request *Request) (*Reply, error) {
		ctx, cancel := context.WithTimeout(ctx, ChangeTimeout)
		defer cancel()
		select {
		case e.turn <- struct{}{}:
			defer func() { <-e.turn }()
			return handle(ctx, request)
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// A View is the ordered state at a moment when this node led.
type View struct {
	roster    protocol.Roster
	Head      protocol.Head
	rosterAge time.Duration
	placement *placement.Map
	moves     []protocol.MoveState
	status    *consensus.Status // from before the look; set only by lookToChange
}

// NewView is for Log.Look. since is when this node put the log's roster in force.
func NewView(roster protocol.Roster, since time.Time, m *order.Machine) *View {
	return &View{roster: roster, Head: m.Head(), rosterAge: time.Since(since), placement: m.Placement(), moves: m.Moves(new(protocol.MovesRequest)).Moves}
}

// lookToChange is Log.Look, for a view that commit will be given.
func (e *Editor) lookToChange(ctx context.Context) (*View, error) {
	before, err := raftloop.Call(ctx, e.Loop, func() (*consensus.Status, error) { return new(e.Status), nil })
	if err != nil {
		return nil, err
	}
	now, err := e.log.Look(ctx)
	if err == nil {
		now.status = before
	}
	return now, err
}

// commit makes a change that was planned on a view, unless the roster may have changed since. It returns nil once the change is in effect.
// The caller holds the turn.
func (e *Editor) commit(ctx context.Context, planned *View, c *change, by string, deeds ...string) (err error) {
	ended := Audit(e.Env.Log, by, deeds...)
	defer func() { ended(err) }()
	return e.reconfigure(ctx, planned, c.id, func() error { return e.proposeRoster(c.kind, c.id, &c.roster) })
}

// reconfigure is commit for any change of Raft's configuration. That is about the sequencer with the ID, if any.
func (e *Editor) reconfigure(ctx context.Context, planned *View, id uint64, propose func() error) error {
	_, err := raftloop.Call(ctx, e.Loop, func() (*protocol.None, error) {
		if e.Status.Term != planned.status.Term || e.Status.Members != planned.status.Members {
			return nil, consensus.ErrChanging // what was checked no longer holds
		}
		if id == e.Raft.ID {
			e.Raft.Resign() // the next leader removes this one
			return nil, raftloop.ErrNotLeader
		}
		return nil, propose()
	})
	// In one term the next change of Raft's configuration can only be this one, and a look sees all that is committed.
	for now := planned; err == nil; now, err = e.lookToChange(ctx) {
		if now.status.Term != planned.status.Term {
			return consensus.ErrChanging // another leader's change may have won
		}
		if now.status.Members != planned.status.Members {
			return nil
		}
		time.Sleep(time.Millisecond)
	}
	return err
}

func (e *Editor) changeNodes(ctx context.Context, request *protocol.ChangeRequest) (*protocol.Roster, error) {
	now, err := e.lookToChange(ctx)
	if err != nil {
		return nil, err
	}
	if err := checkKnown(request.Known, &now.roster); err != nil {
		return nil, rpc.Errorf(rpc.Invalid, "%v. Either the command's cluster file is damaged, or that of %s: mend it, and in the second case restart that node. "+
			"To keep an edit of a node, first restart each sequencer with the edited file", err, e.Env.Self.Name)
	}
	var c *change
	if request.RevokeOperators {
		c, err = planRevocation(now.roster, rpc.OperatorSerial(ctx))
	} else {
		c, err = plan(e.Env.Cluster, now.roster, request)
	}
	if err == nil && c == nil {
		now.roster.AgeMs = now.rosterAge.Milliseconds()
		return &now.roster, nil
	}
	if err == nil && c.leaving != nil {
		overtaken := !request.Force && request.Known != nil && request.Known.Version < now.roster.Version
		if overtaken && c.leaving.Archive && request.Keeper != "" { // which may have gone to another machine, under its own name
			return nil, rpc.Errorf(rpc.Outdated, "the list of nodes has changed since %s was found to keep the old state of %s", request.Keeper, c.leaving.Name)
		}
		err = e.checkLeaving(*c.leaving, now.Head, now.status.Members.Voters, request)
	}
	if err != nil {
		return nil, rpc.Errorf(rpc.Invalid, "%v", err)
	}
	// A voter loses its vote first, and is removed in a second record: see consensus/demotion.go.
	if c.kind == pb.ConfChangeRemoveNode && slices.Contains(now.status.Members.Voters, c.id) {
		if err := e.reconfigure(ctx, now, c.id, func() error { return e.log.Demote(c.id) }); err != nil {
			return nil, err
		}
		return e.changeNodes(ctx, request)
	}
	return &c.roster, e.commit(ctx, now, c, rpc.DescribeCaller(ctx), describeNodeChange(request)...)
}
