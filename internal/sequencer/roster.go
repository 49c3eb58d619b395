package sequencer

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/placement"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/model/stored"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/health"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/sequencer/consensus"
	"weft.dev/weft/internal/sequencer/order"
)

const (
	changeTimeout = 10 * time.Second
	// A node that has not applied a record this long after the leader is not caught up.
	catchUpTime = 200 * time.Millisecond
	// A learner gets its vote once it is within this many records of the leader.
	promoteWithin = 256
)

// Every change of the roster is a change of Raft's configuration, if only an
// empty one, and its record holds the whole new roster.
func (s *sequencer) proposeRoster(kind pb.ConfChangeType, id uint64, r *protocol.Roster) error {
	data, err := r.MarshalMsg(stored.Begin(nil))
	if err == nil {
		_, err = s.raft.ProposeChange(kind, id, data)
	}
	return err
}

// nameLog makes the first record of a new log, which sets it apart from any other.
func (s *sequencer) nameLog() error {
	r, _ := s.env.Roster()
	r.Log, r.Past = rand.Uint64()|1, nil
	return s.proposeRoster(pb.ConfChangeUpdateNode, 0, &r)
}

// promote gives a vote to a learner that has caught up.
func (s *sequencer) promote() {
	if len(s.status.Members.Learners) == 0 {
		return
	}
	for _, f := range s.raft.Followers() {
		leaves := f.ID == s.lead.demoted && time.Since(s.lead.demotedAt) < changeTimeout // or else its removal has failed
		if !f.Voter && !leaves && f.Live && f.Match+promoteWithin >= s.status.Commit {
			_, _ = s.raft.ProposeChange(pb.ConfChangeAddNode, f.ID, nil) // the next tick tries again
			return
		}
	}
}

func (s *sequencer) demote(id uint64) error {
	if s.lead == nil {
		return errNotLeader
	}
	s.lead.demoted, s.lead.demotedAt = id, time.Now()
	_, err := s.raft.ProposeChange(pb.ConfChangeAddLearnerNode, id, nil)
	return err
}

// checkTrust turns down a request that may rest on the word of a node that has been removed.
func (s *sequencer) checkTrust(t *protocol.Trust) error {
	if t == nil {
		return nil
	}
	// Only a leader that takes calls has applied every change, so only it may judge.
	if !s.inbox.isOpen() {
		return errNotLeader
	}
	if revision := s.env.Network.Revision(); t.Roster < revision {
		return rpc.Errorf(rpc.Outdated, "the caller's list of nodes is at revision %d, and the log's at %d", t.Roster, revision)
	}
	for _, name := range t.Vouchers {
		if s.env.Network.Member(name) == nil {
			return rpc.Errorf(rpc.Invalid, "the request has a transaction from %s, which has been removed", name)
		}
	}
	return nil
}

func (s *sequencer) serveOperator() {
	protocol.ChangeNodes.Handle(s.env.Server, inTurn(s.turn, s.changeNodes))
	protocol.Upgrade.Handle(s.env.Server, inTurn(s.turn, s.upgrade))
	protocol.GiveUp.Handle(s.env.Server, s.giveUp)
	s.serveQuarantines(s.turn)
	s.serveFleet()
}

// inTurn runs a handler while no other of those that share the turn does.
func inTurn[Request, Reply any](turn chan struct{}, handle func(context.Context, *Request) (*Reply, error)) func(context.Context, *Request) (*Reply, error) {
	return func(ctx context.Context, request *Request) (*Reply, error) {
		ctx, cancel := context.WithTimeout(ctx, changeTimeout)
		defer cancel()
		select {
		case turn <- struct{}{}:
			defer func() { <-turn }()
			return handle(ctx, request)
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// A view is the ordered state at a moment when this node led.
type view struct {
	roster    protocol.Roster
	head      protocol.Head
	rosterAge time.Duration
	placement *placement.Map
	moves     []protocol.MoveState
	status    *consensus.Status // from before the look; set only by lookToChange
}

func (s *sequencer) look(ctx context.Context) (*view, error) {
	return rpc.Wait(ctx, func(done func(*view, error)) {
		s.inbox.addRead(func(m *order.Machine, err error) {
			if err != nil {
				done(nil, err)
				return
			}
			r, _ := s.env.Roster()
			r.Retired, r.Fleet = s.applier.roster.Retired, s.applier.roster.Fleet
			done(&view{roster: r, head: m.Head(), rosterAge: time.Since(s.applier.rosterAt), placement: m.Placement(), moves: m.Moves(new(protocol.MovesRequest)).Moves}, nil)
		})
	})
}

// lookToChange is look, for a view that commit will be given.
func (s *sequencer) lookToChange(ctx context.Context) (*view, error) {
	before, err := onLoop(ctx, s, func() (*consensus.Status, error) { return new(s.status), nil })
	if err != nil {
		return nil, err
	}
	now, err := s.look(ctx)
	if err == nil {
		now.status = before
	}
	return now, err
}

// commit makes a change that was planned on a view, unless the roster may have changed since. It returns nil once the change is in effect.
// The caller holds the turn.
func (s *sequencer) commit(ctx context.Context, planned *view, c *change, by string, deeds ...string) (err error) {
	ended := s.audit(by, deeds...)
	defer func() { ended(err) }()
	return s.reconfigure(ctx, planned, c.id, func() error { return s.proposeRoster(c.kind, c.id, &c.roster) })
}

// reconfigure is commit for any change of Raft's configuration. That is about the sequencer with the ID, if any.
func (s *sequencer) reconfigure(ctx context.Context, planned *view, id uint64, propose func() error) error {
	_, err := onLoop(ctx, s, func() (*protocol.None, error) {
		if s.status.Term != planned.status.Term || s.status.Members != planned.status.Members {
			return nil, consensus.ErrChanging // what was checked no longer holds
		}
		if id == s.raft.ID {
			s.raft.Resign() // the next leader removes this one
			return nil, errNotLeader
		}
		return nil, propose()
	})
	// In one term the next change of Raft's configuration can only be this one, and a look sees all that is committed.
	for now := planned; err == nil; now, err = s.lookToChange(ctx) {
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

// onLoop runs f on the loop and waits for it.
func onLoop[T any](ctx context.Context, s *sequencer, f func() (*T, error)) (*T, error) {
	return rpc.Wait(ctx, func(done func(*T, error)) { s.post(func() { done(f()) }) })
}

func (s *sequencer) changeNodes(ctx context.Context, request *protocol.ChangeRequest) (*protocol.Roster, error) {
	now, err := s.lookToChange(ctx)
	if err != nil {
		return nil, err
	}
	if err := checkKnown(request.Known, &now.roster); err != nil {
		return nil, rpc.Errorf(rpc.Invalid, "%v. Either the command's cluster file is damaged, or that of %s: mend it, and in the second case restart that node. "+
			"To keep an edit of a node, first restart each sequencer with the edited file", err, s.env.Self.Name)
	}
	var c *change
	if request.RevokeOperators {
		c, err = planRevocation(now.roster, rpc.OperatorSerial(ctx))
	} else {
		c, err = plan(s.env.Cluster, now.roster, request)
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
		err = s.checkLeaving(*c.leaving, now.head, now.status.Members.Voters, request)
	}
	if err != nil {
		return nil, rpc.Errorf(rpc.Invalid, "%v", err)
	}
	// A voter loses its vote first, and is removed in a second record: see consensus/demotion.go.
	if c.kind == pb.ConfChangeRemoveNode && slices.Contains(now.status.Members.Voters, c.id) {
		if err := s.reconfigure(ctx, now, c.id, func() error { return s.demote(c.id) }); err != nil {
			return nil, err
		}
		return s.changeNodes(ctx, request)
	}
	return &c.roster, s.commit(ctx, now, c, rpc.DescribeCaller(ctx), describeNodeChange(request)...)
}

// checkKnown compares the caller's list, if any, with the leader's. That is its own file's until the log has a newer,
// and every node would take a change that was built on it. A name never changes its role or group, and a version stands for one list.
func checkKnown(theirs, ours *protocol.Roster) error {
	if theirs == nil {
		return nil
	}
	same := theirs.Version == ours.Version
	for _, n := range theirs.Nodes {
		i := slices.IndexFunc(ours.Nodes, func(m cluster.Node) bool { return m.Name == n.Name })
		switch {
		case i < 0 && same:
			return fmt.Errorf("the leader's list has the same version, but no %s", n.Name)
		case i < 0:
		case ours.Nodes[i].Role != n.Role || n.Role == cluster.Host && ours.Nodes[i].Group != n.Group:
			return fmt.Errorf("the leader has %s as a %s of group %d, not as a %s of group %d", n.Name, ours.Nodes[i].Role, ours.Nodes[i].Group, n.Role, n.Group)
		case same && ours.Nodes[i].Addr != n.Addr:
			return fmt.Errorf("the leader's list has the same version, but %s at %s, not at %s", n.Name, ours.Nodes[i].Addr, n.Addr)
		case same && ours.Nodes[i].Ops != n.Ops:
			return fmt.Errorf("the leader's list has the same version, but the metrics of %s at %s, not at %s", n.Name, ours.Nodes[i].Ops, n.Ops)
		case same && ours.Nodes[i].RPC != n.RPC:
			return fmt.Errorf("the leader's list has the same version, but the clients of %s at %s, not at %s", n.Name, ours.Nodes[i].RPC, n.RPC)
		case same && ours.Nodes[i].Zone != n.Zone:
			return fmt.Errorf("the leader's list has the same version, but %s in zone %q, not in %q", n.Name, ours.Nodes[i].Zone, n.Zone)
		case same && ours.Nodes[i].Archive != n.Archive:
			return fmt.Errorf("the leader's list has the same version, but \"archive\" is %v for %s", ours.Nodes[i].Archive, n.Name)
		}
	}
	for _, n := range ours.Nodes {
		if same && !slices.ContainsFunc(theirs.Nodes, func(m cluster.Node) bool { return m.Name == n.Name }) {
			return fmt.Errorf("the leader's list has the same version, but also %s", n.Name)
		}
	}
	return nil
}

// A change is a new roster, and what it means to Raft.
type change struct {
	roster  protocol.Roster
	leaving *cluster.Node
	kind    pb.ConfChangeType
	id      uint64
}

// changeTo returns a change that leaves the sequencers as they are.
func changeTo(roster protocol.Roster) *change {
	return &change{roster: roster, kind: pb.ConfChangeUpdateNode}
}

// planRevocation returns nil if the certificates before that with the serial number are revoked already.
func planRevocation(old protocol.Roster, serial uint64) (*change, error) {
	if serial <= old.OldestOperator {
		return nil, nil
	}
	if !certs.MayRevoke(serial, old.Log, old.OldestOperator) {
		return nil, errors.New("this certificate was not made for this log, so it can revoke no other")
	}
	c := changeTo(old)
	c.roster.OldestOperator = serial
	c.roster.Quarantines.Version++ // and so the revision, without which no node gets another lease
	return c, nil
}

// plan returns nil if the request is in effect already.
func plan(file *cluster.File, old protocol.Roster, request *protocol.ChangeRequest) (*change, error) {
	c := changeTo(old)
	nodes := slices.Clone(old.Nodes)
	added := slices.DeleteFunc(slices.Clone(request.Add), func(n cluster.Node) bool { return slices.Contains(nodes, n) })
	if i := rezoned(nodes, added); i >= 0 && request.Remove == "" {
		nodes[i], added = added[0], nil
	} else if i := slices.IndexFunc(nodes, func(n cluster.Node) bool { return n.Name == request.Remove }); i >= 0 && !slices.Contains(request.Add, nodes[i]) {
		c.leaving, nodes = new(nodes[i]), slices.Delete(nodes, i, i+1)
		if c.leaving.Role == cluster.Sequencer {
			c.kind, c.id = pb.ConfChangeRemoveNode, idOf(c.leaving.Name)
		}
		readdressed := slices.ContainsFunc(added, func(n cluster.Node) bool { return n.Name == c.leaving.Name })
		if c.leaving.Role == cluster.Sequencer || !readdressed {
			c.roster.Retired = append(slices.Clip(old.Retired), c.leaving.Name)
		}
	} else if len(added) == 0 {
		return nil, nil
	}
	for _, n := range added {
		if err := checkGroupNumber(n, &old); err != nil {
			return nil, err
		}
		switch {
		case slices.Contains(c.roster.Retired, n.Name) && n.Role == cluster.Sequencer:
			return nil, fmt.Errorf("%s has been a node's name, and two sequencers of one name could vote twice: choose another", n.Name)
		case slices.Contains(c.roster.Retired, n.Name):
			return nil, fmt.Errorf("%s was removed, and under that name its old certificate would be let in again: choose another", n.Name)
		case c.leaving != nil && n.Name == c.leaving.Name && (n.Role != c.leaving.Role || n.Group != c.leaving.Group):
			return nil, fmt.Errorf("%s can't change its role or group: choose another name", n.Name)
		case n.Role == cluster.Sequencer && c.id != 0:
			return nil, errors.New("sequencers come and go one at a time")
		case n.Role == cluster.Sequencer:
			c.kind, c.id = pb.ConfChangeAddLearnerNode, idOf(n.Name)
		}
	}
	next := *file
	next.Nodes, next.RemovedGroups = append(nodes, added...), old.RemovedGroups
	c.roster.Version, c.roster.Nodes = old.Version+1, next.Nodes
	if n := c.leaving; n != nil && n.Role == cluster.Gateway && next.WithRole(cluster.Gateway) == nil {
		return nil, fmt.Errorf("%s is the last gateway: add another first", n.Name)
	}
	if n := c.leaving; n != nil && n.Role == cluster.Host && !slices.ContainsFunc(next.WithRole(cluster.Host), func(h cluster.Node) bool { return h.Group == n.Group }) {
		return nil, fmt.Errorf("%s is the last host of group %d: see \"weft group remove\"", n.Name, n.Group)
	}
	if err := next.Validate(); err != nil {
		return nil, fmt.Errorf("after that change, %w", err)
	}
	return c, nil
}

// rezoned returns the index of the listed node that differs from the only added node in nothing but its zone, or -1.
func rezoned(listed, added []cluster.Node) int {
	if len(added) != 1 {
		return -1
	}
	return slices.IndexFunc(listed, func(n cluster.Node) bool {
		n.Zone = added[0].Zone
		return n == added[0]
	})
}

// checkLeaving makes sure that the others can do without a node.
func (s *sequencer) checkLeaving(n cluster.Node, head protocol.Head, voters []uint64, request *protocol.ChangeRequest) error {
	net, force := s.env.Network, request.Force
	others := func(members []*peers.Member) []*peers.Member {
		return slices.DeleteFunc(slices.Clone(members), func(m *peers.Member) bool { return m.Name == n.Name })
	}
	switch {
	case n.Role == cluster.Host && !force:
		if request.Keeper != "" && !slices.ContainsFunc(net.Members(), func(m *peers.Member) bool { return m.Name == request.Keeper }) {
			return fmt.Errorf("%s was to keep the old state of %s, but has been removed meanwhile: try again", request.Keeper, n.Name)
		}
		if ready, lacking := caughtUp(others(net.Hosts(n.Group)), 0); ready == 0 {
			return fmt.Errorf("%s may hold the last copy of group %d, as no other host of it is caught up %q", n.Name, n.Group, lacking)
		}
	case n.Role == cluster.History && !force:
		// Its store must reach to where the relays begin now, which may be further than when it last asked.
		keepers := others(net.History())
		if request.Keeper != "" { // the reading took time, in which it may have failed or been removed
			if keepers = slices.DeleteFunc(keepers, func(m *peers.Member) bool { return m.Name != request.Keeper }); len(keepers) == 0 {
				return fmt.Errorf("%s was to keep the history of %s, but has been removed meanwhile: try again", request.Keeper, n.Name)
			}
		}
		if ready, lacking := caughtUp(keepers, s.applier.relay.PrunedBlock()); ready == 0 {
			return fmt.Errorf("without %s old receipts would be lost, as no other history node is ready and has them all %q", n.Name, lacking)
		}
	case n.Role == cluster.Relay:
		if ready, lacking := caughtUp(others(net.Relays()), head.Block); ready == 0 {
			return fmt.Errorf("%s may hold the last copy of the log, as no other relay is caught up %q", n.Name, lacking)
		}
	case n.Role == cluster.Sequencer && slices.Contains(voters, idOf(n.Name)):
		rest := slices.DeleteFunc(others(net.WithRole(cluster.Sequencer)), func(m *peers.Member) bool { return !slices.Contains(voters, idOf(m.Name)) })
		if ready, lacking := caughtUp(rest, head.Block); ready <= len(rest)/2 {
			return fmt.Errorf("without %s there would be no quorum: %d of the %d other voting sequencers are caught up %q", n.Name, ready, len(rest), lacking)
		}
	}
	return nil
}

// caughtUp counts the members that are ready and have reached a block, and says what the others lack.
func caughtUp(members []*peers.Member, block uint64) (ready int, lacking []string) {
	time.Sleep(catchUpTime)
	replies := health.AskAll(members, protocol.Health, &protocol.None{})
	for _, m := range members {
		switch reply := replies[m.Name]; {
		case reply == nil:
			lacking = append(lacking, m.Name+" does not answer")
		case reply.NotReady != "":
			lacking = append(lacking, m.Name+": "+reply.NotReady)
		case reply.Block < block:
			lacking = append(lacking, fmt.Sprintf("%s is at block %d of %d", m.Name, reply.Block, block))
		default:
			ready++
		}
	}
	return ready, lacking
}
