package sequencer

import (
	"context"
	"encoding/json"
	"maps"
	"reflect"
	"sync"

	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/sequencer/healer"
)

// machines is what this sequencer has heard of the fleet. None of it is in the log.
type machines struct {
	mu       sync.Mutex
	watch    healer.Watch
	silence  protocol.Silence  // the watch's last word
	restarts map[string]uint64 // see protocol.FleetReply
	healing  []string          // the healer's notes, while this node leads
}

func (m *machines) read() protocol.FleetReply {
	m.mu.Lock()
	defer m.mu.Unlock()
	return protocol.FleetReply{Silence: m.silence, Restarts: maps.Clone(m.restarts), Healing: m.healing}
}

func (s *sequencer) serveFleet() {
	s.machines.restarts = map[string]uint64{}
	protocol.Attend.Handle(s.env.Server, s.attend)
	protocol.Silences.Handle(s.env.Server, func(context.Context, *protocol.None) (*protocol.Silence, error) {
		return new(s.machines.read().Silence), nil
	})
	protocol.ChangeFleet.Handle(s.env.Server, inTurn(s.turn, s.changeFleet))
	protocol.Join.Handle(s.env.Server, inTurn(s.turn, s.join))
	s.env.OnHealth(func(health *protocol.HealthReply) { health.Healing = s.machines.read().Healing })
}

// fleetOf returns the fleet of one of the log's own rosters.
func (s *sequencer) fleetOf(roster *protocol.Roster) *protocol.Fleet {
	if roster.Fleet != nil {
		return roster.Fleet
	}
	return protocol.FleetOf(s.env.Cluster)
}

// appliedFleet may be behind the log. It is nil until this node has applied a roster.
func (s *sequencer) appliedFleet() *protocol.Fleet {
	if applied := s.proofs.named.Load(); applied != nil {
		return s.fleetOf(&applied.Roster)
	}
	return nil
}

func (s *sequencer) attend(ctx context.Context, attendance *protocol.Attendance) (*protocol.Assignment, error) {
	current := s.inbox.isOpen() // before the fleet is read
	fleet, name := s.appliedFleet(), certs.MachineOfAgent(rpc.CallerName(ctx))
	if fleet == nil {
		return nil, rpc.Errorf(rpc.NotReady, "%s has yet to apply the log", s.env.Self.Name)
	}
	roster, _ := s.env.Roster()
	assignment := &protocol.Assignment{Roster: roster.Version, Fleet: fleet.Version, Current: current}
	m := fleet.Find(func(m protocol.MachineState) bool { return m.Name == name })
	if assignment.Removed = m == nil; assignment.Removed {
		return assignment, nil
	}
	assignment.Restart, assignment.Grants = m.Restart, m.Grants
	for _, repair := range fleet.Repairs {
		if repair.Stopping {
			assignment.Stop = append(assignment.Stop, repair.Old)
		}
	}
	s.machines.mu.Lock()
	defer s.machines.mu.Unlock()
	s.machines.watch.Heard(name)
	s.machines.restarts[name] = attendance.Restart
	return assignment, nil
}

// lookAtFleet is lookToChange, with a roster whose fleet is not nil.
func (s *sequencer) lookAtFleet(ctx context.Context) (*view, error) {
	now, err := s.lookToChange(ctx)
	if err == nil {
		now.roster.Fleet = s.fleetOf(&now.roster)
	}
	return now, err
}

// commitFleet is commit for a roster with the next version of the fleet.
func (s *sequencer) commitFleet(ctx context.Context, now *view, roster protocol.Roster, fleet *protocol.Fleet, by string, deeds ...string) error {
	roster.Fleet, fleet.Version = fleet, now.roster.Fleet.Version+1
	return s.commit(ctx, now, changeTo(roster), by, deeds...)
}

func (s *sequencer) changeFleet(ctx context.Context, request *protocol.FleetRequest) (*protocol.FleetReply, error) {
	now, err := s.lookAtFleet(ctx)
	if err == nil && request.Verb == protocol.RemoveGroups {
		if err = s.removeGroups(ctx, now); err == nil {
			now, err = s.lookAtFleet(ctx)
		}
	}
	if err != nil {
		return nil, err
	}
	fleet, deed, err := healer.Obey(&now.roster, request)
	if err != nil {
		return nil, rpc.Errorf(rpc.Invalid, "%v", err)
	}
	if !reflect.DeepEqual(fleet, now.roster.Fleet) {
		if err := s.commitFleet(ctx, now, now.roster, fleet, rpc.DescribeCaller(ctx), deed); err != nil {
			return nil, err
		}
	}
	reply := s.machines.read()
	reply.Roster = now.roster
	reply.Roster.Fleet = fleet
	return &reply, nil
}

// join gives a machine's sealed key to the first who shows its token. That is in the log before the key leaves.
func (s *sequencer) join(ctx context.Context, request *protocol.JoinRequest) (*protocol.JoinReply, error) {
	now, err := s.lookAtFleet(ctx)
	if err != nil {
		return nil, err
	}
	fleet, guest := now.roster.Fleet.Clone(), rpc.CallerName(ctx)
	m := fleet.Find(func(m protocol.MachineState) bool { return m.Invitation != nil && m.Invitation.Guest == guest })
	switch {
	case m == nil && request.Done: // it is being repeated
		return new(protocol.JoinReply), nil
	case m == nil || request.Claim == "" || m.Invitation.Claim != "" && m.Invitation.Claim != request.Claim:
		return nil, rpc.Errorf(rpc.Invalid, `the token has been used or withdrawn: "weft machine add" makes another`)
	case request.Done:
		m.Invitation = nil
		return new(protocol.JoinReply), s.commitFleet(ctx, now, now.roster, fleet, guest, "join as machine "+m.Address)
	case m.Invitation.Claim == "":
		m.Invitation = &protocol.Invitation{Guest: guest, Sealed: m.Invitation.Sealed, Claim: request.Claim}
		if err := s.commitFleet(ctx, now, now.roster, fleet, guest, "use the token of machine "+m.Address); err != nil {
			return nil, err
		}
	}
	file := *s.env.Cluster
	now.roster.CopyTo(&file)
	text, err := json.MarshalIndent(file, "", "  ")
	return &protocol.JoinReply{Sealed: m.Invitation.Sealed, ClusterFile: text}, err
}
