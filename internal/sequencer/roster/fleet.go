package roster

import (
	"context"
	"encoding/json"
	"maps"
	"reflect"
	"sync"
	"time"

	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/platform/uptime"
	"weft.dev/weft/internal/sequencer/healer"
)

// machines is what this sequencer has heard of the fleet. None of it is in the log.
type machines struct {
	mu       sync.Mutex
	watch    healer.Watch
	silence  protocol.Silence         // the watch's last word
	restarts map[string]uint64        // see protocol.FleetReply
	healing  []string                 // the healer's notes, while this node leads
	disks    map[string]protocol.Disk // see protocol.FleetReply

	unready  map[string][]string // each machine's last Attendance.Unready
	deleted  map[string][]string // each machine's last Attendance.Deleted
	due      map[string][]string // the last sweep's verdict
	dueUntil time.Duration       // by uptime.Now, which counts a suspension
}

func (m *machines) read() protocol.FleetReply {
	m.mu.Lock()
	defer m.mu.Unlock()
	return protocol.FleetReply{Silence: m.silence, Restarts: maps.Clone(m.restarts), Disks: maps.Clone(m.disks), Healing: m.healing}
}

func (e *Editor) serveFleet() {
	e.machines.restarts, e.machines.disks, e.machines.deleted = map[string]uint64{}, map[string]protocol.Disk{}, map[string][]string{}
	e.machines.unready = map[string][]string{}
	protocol.Attend.Handle(e.Env.Server, e.attend)
	protocol.Silences.Handle(e.Env.Server, func(context.Context, *protocol.None) (*protocol.Silence, error) {
		return new(e.machines.read().Silence), nil
	})
	protocol.ChangeFleet.Handle(e.Env.Server, InTurn(e, e.changeFleet))
	protocol.Join.Handle(e.Env.Server, InTurn(e, e.join))
	e.Env.OnHealth(func(health *protocol.HealthReply) { health.Healing = e.machines.read().Healing })
}

// fleetOf returns the fleet of one of the log's own rosters.
func (e *Editor) fleetOf(roster *protocol.Roster) *protocol.Fleet {
	if roster.Fleet != nil {
		return roster.Fleet
	}
	return protocol.FleetOf(e.Env.Cluster)
}

// appliedFleet may be behind the log. It is nil until this node has applied a roster.
func (e *Editor) appliedFleet() *protocol.Fleet {
	if applied := e.log.Applied(); applied != nil {
		return e.fleetOf(applied)
	}
	return nil
}

func (e *Editor) attend(ctx context.Context, attendance *protocol.Attendance) (*protocol.Assignment, error) {
	current := e.log.TakesCalls() // before the fleet is read
	fleet, name := e.appliedFleet(), certs.MachineOfAgent(rpc.CallerName(ctx))
	if fleet == nil {
		return nil, rpc.Errorf(rpc.NotReady, "%s has yet to apply the log", e.Env.Self.Name)
	}
	roster, _ := e.Env.Roster()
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
	e.machines.mu.Lock()
	defer e.machines.mu.Unlock()
	e.machines.watch.Heard(name)
	e.machines.restarts[name], e.machines.disks[name], e.machines.deleted[name] = attendance.Restart, attendance.Disk, attendance.Deleted
	e.machines.unready[name] = attendance.Unready
	if current && !fleet.Paused && uptime.Now() < e.machines.dueUntil {
		assignment.Delete = e.machines.due[name]
	}
	return assignment, nil
}

// lookAtFleet is lookToChange, with a roster whose fleet is not nil.
func (e *Editor) lookAtFleet(ctx context.Context) (*View, error) {
	now, err := e.lookToChange(ctx)
	if err == nil {
		now.roster.Fleet = e.fleetOf(&now.roster)
	}
	return now, err
}

// commitFleet is commit for a roster with the next version of the fleet.
func (e *Editor) commitFleet(ctx context.Context, now *View, roster protocol.Roster, fleet *protocol.Fleet, by string, deeds ...string) error {
	roster.Fleet, fleet.Version = fleet, now.roster.Fleet.Version+1
	return e.commit(ctx, now, changeTo(roster), by, deeds...)
}

func (e *Editor) changeFleet(ctx context.Context, request *protocol.FleetRequest) (*protocol.FleetReply, error) {
	now, err := e.lookAtFleet(ctx)
	if err == nil && request.Verb == protocol.RemoveGroups {
		if err = e.removeGroups(ctx, now); err == nil {
			now, err = e.lookAtFleet(ctx)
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
		if err := e.commitFleet(ctx, now, now.roster, fleet, rpc.DescribeCaller(ctx), deed); err != nil {
			return nil, err
		}
	}
	reply := e.machines.read()
	reply.Roster = now.roster
	reply.Roster.Fleet = fleet
	return &reply, nil
}

// join gives a machine's sealed key to the first who shows its token. That is in the log before the key leaves.
func (e *Editor) join(ctx context.Context, request *protocol.JoinRequest) (*protocol.JoinReply, error) {
	now, err := e.lookAtFleet(ctx)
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
		return new(protocol.JoinReply), e.commitFleet(ctx, now, now.roster, fleet, guest, "join as machine "+m.Address)
	case m.Invitation.Claim == "":
		m.Invitation = &protocol.Invitation{Guest: guest, Sealed: m.Invitation.Sealed, Claim: request.Claim}
		if err := e.commitFleet(ctx, now, now.roster, fleet, guest, "use the token of machine "+m.Address); err != nil {
			return nil, err
		}
	}
	file := *e.Env.Cluster
	now.roster.CopyTo(&file)
	text, err := json.MarshalIndent(file, "", "  ")
	return &protocol.JoinReply{Sealed: m.Invitation.Sealed, ClusterFile: text}, err
}
