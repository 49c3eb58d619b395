package healer

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
)

// Obey returns the fleet after an operator's request, and the request in words. To repeat a request changes nothing.
func Obey(roster *protocol.Roster, request *protocol.FleetRequest) (_ *protocol.Fleet, deed string, err error) {
	fleet := roster.Fleet.Clone()
	switch request.Verb {
	case protocol.ReadFleet, protocol.RemoveGroups:
	case protocol.BeginRegrouping, protocol.EndRegrouping:
		deed, err = regroup(fleet, request)
	case protocol.PauseHealing, protocol.ResumeHealing:
		fleet.Paused, deed = request.Verb == protocol.PauseHealing, string(request.Verb)+" healing"
	case protocol.SetDeadAfter:
		const longest = 365 * 24 * time.Hour
		if request.DeadAfterMs < SilentAfter.Milliseconds() || request.DeadAfterMs > longest.Milliseconds() {
			err = fmt.Errorf("the delay must be from %v to a year", SilentAfter)
		}
		fleet.DeadAfterMs = request.DeadAfterMs
		deed = fmt.Sprint("heal after ", fleet.DeadAfter())
	case protocol.TransferNodes:
		for _, t := range request.Transfers {
			if !slices.ContainsFunc(roster.Nodes, func(n cluster.Node) bool { return n.Name == t.Node && Replaces(n) }) || fleet.At(t.To) == nil {
				err = fmt.Errorf("%s can't be moved to %s", t.Node, t.To)
			}
		}
		fleet.Transfers, fleet.Busy, deed = request.Transfers, request.Busy, fmt.Sprint("transfer nodes ", request.Transfers)
	case protocol.EndRestart:
		fleet.Restart, deed = max(fleet.Restart, request.Restart), "end the rolling restart"
	case protocol.InviteMachine:
		deed, err = "invite machine "+request.Machine.Address, invite(fleet, roster.Nodes, request)
	default:
		deed, err = changeMachine(fleet, roster, request)
	}
	return fleet, deed, err
}

// regroup lets only one command change groups at a time.
func regroup(fleet *protocol.Fleet, request *protocol.FleetRequest) (deed string, _ error) {
	switch asked, saved := request.Regrouping, fleet.Regrouping; {
	case asked == nil:
		return "", errors.New("there is no plan")
	case saved != nil && saved.Command != asked.Command:
		return "", fmt.Errorf(`"weft %s" has not ended`, saved.Command)
	case request.Verb == protocol.EndRegrouping:
		fleet.Regrouping = nil
	case saved == nil:
		fleet.Regrouping = asked
	}
	return fmt.Sprintf("%s weft %s", request.Verb, request.Regrouping.Command), nil
}

// invite adds a machine. A listed machine keeps its name and its key, and takes the new weights.
func invite(fleet *protocol.Fleet, nodes []cluster.Node, request *protocol.FleetRequest) error {
	invited := request.Machine
	for _, n := range nodes {
		if invited.Is(n.Machine()) && n.Zone != invited.Zone {
			return fmt.Errorf("%s runs on %s, and is in the zone %q, not %q", n.Name, invited.Address, n.Zone, invited.Zone)
		}
	}
	if fleet.At(invited.Address) == nil && invited.Number() > fleet.Numbered {
		fleet.Machines, fleet.Numbered = append(fleet.Machines, protocol.MachineState{Machine: invited, Restart: fleet.Restart}), invited.Number()
	}
	m := fleet.At(invited.Address)
	if m == nil || m.Name != invited.Name {
		return errors.New("another machine has been added meanwhile: try again")
	}
	if m.Invitation == nil || request.Invitation == nil || m.Invitation.Guest != request.Invitation.Guest { // a repeat must not undo a claim
		m.Invitation = request.Invitation
	}
	m.Machine = invited
	return cluster.ValidateMachines(fleet.Listed())
}

func changeMachine(fleet *protocol.Fleet, roster *protocol.Roster, request *protocol.FleetRequest) (deed string, _ error) {
	m := fleet.At(request.Machine.Address)
	if m == nil && request.Verb == protocol.ForgetMachine {
		return "", nil
	} else if m == nil {
		return "", fmt.Errorf("there is no machine %s", request.Machine.Address)
	}
	deed = fmt.Sprintf("%s machine %s", request.Verb, m.Address)
	switch request.Verb {
	case protocol.DrainMachine, protocol.KeepMachine:
		m.Draining = request.Verb == protocol.DrainMachine
	case protocol.RestartNodes:
		m.Restart = max(m.Restart, request.Restart)
	case protocol.GrantToNode:
		for _, g := range fleet.Grants() {
			isPending := slices.ContainsFunc(roster.Nodes, func(n cluster.Node) bool { return n.Name == g.Replaces })
			if asked := request.Grant; g.Node == asked.Node && g.IsForHeir() && asked.IsForHeir() && g.Replaces != asked.Replaces && isPending {
				return "", fmt.Errorf("%s is to replace %s. Run a drain again, or else choose another name", g.Node, g.Replaces)
			}
		}
		m.Grants = append(slices.DeleteFunc(slices.Clone(m.Grants), func(g protocol.Grant) bool {
			return g.Node == request.Grant.Node || slices.Contains(roster.Retired, g.Node)
		}), request.Grant)
		deed += " for " + request.Grant.Node
	case protocol.ForgetMachine:
		if i := slices.IndexFunc(roster.Nodes, func(n cluster.Node) bool { return m.Is(n.Machine()) }); i >= 0 {
			return "", fmt.Errorf("%s still has %s: drain it first", m.Address, roster.Nodes[i].Name)
		}
		fleet.Machines = slices.DeleteFunc(fleet.Machines, func(other protocol.MachineState) bool { return other.Is(request.Machine.Address) })
	default:
		return "", fmt.Errorf("%q is nothing that can be done to a machine", request.Verb)
	}
	return deed, nil
}
