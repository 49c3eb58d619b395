package sequencer

import (
	"fmt"
	"slices"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/wait"
)

// Once most sequencers' machines have restarted, only the other nodes can tell whether their disks have gone back.
// So the log then waits while most of the keepers are silent or empty: the hosts, relays and history nodes that have followed it.

const seekKeepersEvery = time.Second

func keepsData(m *peers.Member) bool {
	return m.Role == cluster.Host || m.Role == cluster.Relay || m.Role == cluster.History
}

// presumedKeepers is for a disk that names none: an empty one, or an earlier release's. Unless the log is new, any listed node may have followed it.
func presumedKeepers(env *node.Env, founding bool) *[]string {
	names := []string{}
	for _, m := range env.Network.Members() {
		if !founding && keepsData(m) {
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
func (s *sequencer) awaitedKeepers(answers []answer, end protocol.Proof) []*peers.Member {
	said, remembers := map[string]*protocol.Testimony{}, map[uint64]bool{s.raft.ID: s.witness.sawGrowth.Load()}
	for _, a := range answers {
		said[a.from.Name], remembers[idOf(a.from.Name)] = a.Testimony, a.SawGrowth
	}
	voters := s.status.Members.Voters
	if unbroken := slices.DeleteFunc(slices.Clone(voters), func(id uint64) bool { return !remembers[id] }); len(unbroken) > len(voters)/2 {
		return nil
	}
	known, _ := s.keepers()
	return awaited(known, said, s.standstill.givenUp, end)
}

// awaited returns the silent keepers, if those that have spoken are too few to vouch for the log's end.
func awaited(known []*peers.Member, said map[string]*protocol.Testimony, givenUp map[string]bool, end protocol.Proof) (silent []*peers.Member) {
	type kind struct {
		role  cluster.Role
		group entry.Group
	}
	vouchers, kinds, vouched := 0, map[kind]bool{}, map[kind]bool{}
	for _, m := range known {
		if t := said[m.Name]; givenUp[m.Name] || t != nil && !isBlank(t, end) {
			vouchers++
			vouched[kind{m.Role, m.Group}] = true
		} else if t == nil {
			silent = append(silent, m)
		}
	}
	for _, m := range known {
		if k := (kind{m.Role, m.Group}); !vouched[k] || slices.Contains(silent, m) {
			kinds[k] = true
		}
	}
	// One group that is down must stop no other, however small the network. The same goes for history, and for the relays.
	if len(known)-vouchers > len(known)/2 && len(kinds) > 1 {
		return silent
	}
	return nil
}

// isBlank reports whether a node has lost its disk. The second release does not say, but shows it until it has copied a batch.
func isBlank(t *protocol.Testimony, end protocol.Proof) bool {
	return t.Blank || t.Proof.Seq == 0 && end.Position > 0
}

func waitingForKeepers(silent []*peers.Member) string {
	const named = 10
	return fmt.Sprintf("waiting for %d nodes that keep data, such as %v, in case the sequencers' disks have forgotten what those have seen; "+
		"see \"When sequencers wait\" in docs/nodes.md", len(silent), namesOf(silent[:min(len(silent), named)]))
}
