package sequencer

import (
	"fmt"
	"slices"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/wait"
)

// Once most sequencers' machines have restarted, only the other nodes can tell whether their disks have gone back.
// So the log then waits while most of the keepers are silent: the hosts, relays and history nodes that have followed it.

const seekKeepersEvery = time.Second

func keepsData(m *peers.Member) bool {
	return m.Role == cluster.Host || m.Role == cluster.Relay || m.Role == cluster.History
}

// presumedKeepers is for a disk that names none. If it has a log, as an earlier release's does, any listed node may have followed that.
func presumedKeepers(env *node.Env, empty bool) *[]string {
	names := []string{}
	for _, m := range env.Network.Members() {
		if !empty && keepsData(m) {
			names = append(names, m.Name)
		}
	}
	slices.Sort(names)
	return &names
}

// keepers returns the listed nodes that keep data: those that are known to have followed the log, and the rest.
func (s *sequencer) keepers() (known, unknown []*peers.Member) {
	var noted []string
	if names := s.notes.read().Keepers; names != nil {
		noted = *names
	}
	for _, m := range s.env.Network.Members() {
		if _, found := slices.BinarySearch(noted, m.Name); found {
			known = append(known, m)
		} else if keepsData(m) {
			unknown = append(unknown, m)
		}
	}
	return known, unknown
}

// seekKeepers notes each node that has begun to follow the log. One that never ran knows nothing, and is never waited for.
func (s *sequencer) seekKeepers() error {
	for range wait.Every(s.ctx, seekKeepersEvery) {
		known, unknown := s.keepers()
		var names []string
		for _, a := range s.canvass(unknown) {
			if a.Proof.Log != 0 && a.Proof.Log == s.env.Server.Log.Load() {
				names = append(names, a.from.Name)
			}
		}
		if names != nil {
			names = append(names, namesOf(known)...)
			slices.Sort(names)
			s.notes.change(func(n *notes) { n.Keepers = &names })
		}
	}
	return nil
}

func namesOf(members []*peers.Member) (names []string) {
	for _, m := range members {
		names = append(names, m.Name)
	}
	return names
}

// awaitedKeepers returns those that a leader must wait for after a canvass, if any. It runs on the loop.
func (s *sequencer) awaitedKeepers(answers []answer) []*peers.Member {
	heard, remembers := map[string]bool{}, map[uint64]bool{s.raft.ID: s.witness.sawGrowth.Load()}
	for _, a := range answers {
		heard[a.from.Name], remembers[idOf(a.from.Name)] = true, a.SawGrowth
	}
	voters := s.status.Members.Voters
	if unbroken := slices.DeleteFunc(slices.Clone(voters), func(id uint64) bool { return !remembers[id] }); len(unbroken) > len(voters)/2 {
		return nil
	}
	known, _ := s.keepers()
	silent := slices.DeleteFunc(slices.Clone(known), func(m *peers.Member) bool { return heard[m.Name] || s.standstill.givenUp[m.Name] })
	// One group that is down must stop no other, however small the network. The same goes for history, and for the relays.
	differ := slices.ContainsFunc(silent, func(m *peers.Member) bool { return m.Role != silent[0].Role || m.Group != silent[0].Group })
	if len(silent) > len(known)/2 && differ {
		return silent
	}
	return nil
}

func waitingForKeepers(silent []*peers.Member) string {
	const named = 10
	return fmt.Sprintf("waiting for %d nodes that keep data, such as %v, in case the sequencers' disks have forgotten what those have seen; "+
		"see \"When sequencers wait\" in docs/nodes.md", len(silent), namesOf(silent[:min(len(silent), named)]))
}
