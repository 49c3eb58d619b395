package rejoin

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
	"weft.dev/weft/internal/sequencer/raftloop"
)

// Once most sequencers' machines have restarted, only the other nodes can tell whether their disks have gone back.
// So the log then waits until keepers of every kind have answered: the hosts, relays and history nodes that have followed it. Or else it asks the operator.

const seekKeepersEvery = time.Second

// KeepsData reports whether a node has a copy of the log or of what follows from it.
func KeepsData(m *peers.Member) bool {
	return m.Role == cluster.Host || m.Role == cluster.Relay || m.Role == cluster.History
}

// presumedKeepers is for a disk that names none: an empty one, or an earlier release's. Unless the log is new, any listed node may have followed it.
func presumedKeepers(env *node.Env, founding bool) *[]string {
	names := []string{}
	for _, m := range env.Network.Members() {
		if !founding && KeepsData(m) {
			names = append(names, m.Name)
		}
	}
	slices.Sort(names)
	return &names
}

// keepers returns the listed nodes that keep data: those that are known to have followed the log, and the rest.
func (b *Notebook) keepers() (known, unknown []*peers.Member) {
	var noted []string
	if names := b.Read().Keepers; names != nil {
		noted = *names
	}
	for _, m := range b.Env.Network.Members() {
		if _, found := slices.BinarySearch(noted, m.Name); found {
			known = append(known, m)
		} else if KeepsData(m) {
			unknown = append(unknown, m)
		}
	}
	return known, unknown
}

// SeekKeepers notes each node that has begun to follow the log. One that never ran knows nothing, and is never waited for.
// Nor is a new one before a leader has answered it, since it could not vouch until the log had opened.
func (b *Notebook) SeekKeepers() error {
	for range wait.Every(b.Ctx, seekKeepersEvery) {
		known, unknown := b.keepers()
		var names []string
		for _, a := range Canvass(b.Loop, unknown) {
			if a.Proof.Log != 0 && a.Proof.Log == b.Env.Server.Log.Load() && !a.Blank {
				names = append(names, a.From.Name)
			}
		}
		if names != nil {
			names = append(names, namesOf(known)...)
			slices.Sort(names)
			b.Change(func(n *Notes) { n.Keepers = &names })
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

func count(ids []uint64, among map[uint64]bool) (n int) {
	for _, id := range ids {
		if among[id] {
			n++
		}
	}
	return n
}

// A kind of keeper is history, the relays, or one group.
type kind struct {
	role  cluster.Role
	group entry.Group
}

func kindOf(m *peers.Member) kind { return kind{m.Role, m.Group} }

// A turnout counts some keepers. Those that are neither silent nor vouchers have lost their disks.
type turnout struct{ all, vouchers, silent int }

func (t turnout) halfVouch() bool { return t.vouchers > 0 && 2*t.vouchers >= t.all }

// A roll says which keepers have answered a canvass.
type roll struct {
	total  turnout
	kinds  map[kind]turnout
	silent []*peers.Member
	blank  []*peers.Member
}

func callRoll(known []*peers.Member, said map[string]*protocol.Testimony, givenUp map[string]bool, end protocol.Proof) roll {
	r := roll{kinds: map[kind]turnout{}}
	for _, m := range known {
		own := r.kinds[kindOf(m)]
		own.all, r.total.all = own.all+1, r.total.all+1
		switch t := said[m.Name]; {
		case givenUp[m.Name] || t != nil && !isBlank(t, end):
			own.vouchers, r.total.vouchers = own.vouchers+1, r.total.vouchers+1
		case t == nil:
			own.silent, r.silent = own.silent+1, append(r.silent, m)
		default:
			r.blank = append(r.blank, m)
		}
		r.kinds[kindOf(m)] = own
	}
	return r
}

// awaited returns the keepers without whose disks the log may not go on, or nil.
//
// Any one kind may be all that has seen the log's end, so each needs a voucher, even if all its nodes have answered from empty disks.
// And as a voucher's disk may be old too, silent nodes of several kinds are done without only if half of history vouches, and half of all.
func (r roll) awaited() []*peers.Member {
	unvouched := slices.DeleteFunc(slices.Concat(r.silent, r.blank), func(m *peers.Member) bool { return r.kinds[kindOf(m)].vouchers > 0 })
	if len(unvouched) > 0 {
		return unvouched
	}
	incomplete := 0
	for _, t := range r.kinds {
		if t.silent > 0 {
			incomplete++
		}
	}
	if incomplete <= 1 || r.kinds[kind{role: cluster.History}].halfVouch() && r.total.halfVouch() {
		return nil
	}
	return r.silent
}

// isBlank reports whether a node knows nothing of how far the log went.
func isBlank(t *protocol.Testimony, end protocol.Proof) bool {
	hasNoBatch := t.Proof.Seq == 0 && end.Position > 0                                       // it may have stopped just after a leader had first answered it
	machineRemembers := t.RecalledMs != 0 && t.Recalled.Log == end.Log && t.Recalled.Seq > 0 // it has kept running since the log was open
	return (t.Blank || hasNoBatch) && !machineRemembers
}

func logEndQuestion(end protocol.Proof) node.Question {
	return node.Question{
		Topic:   protocol.TopicLogEnd,
		Unknown: fmt.Sprintf("whether the sequencers' disks have all that was saved, with none put back from a copy. Their log ends at position %d", end.Position),
		Risk:    "saved transactions are lost, and their positions are given out again",
		Instead: "start the history nodes, hosts and relays that are down, each with its own disk, which knows how far the log went",
	}
}

func waitingForKeepers(awaited []*peers.Member) string {
	const named = 10
	return fmt.Sprintf("waiting for %d nodes that keep data, such as %v, in case the sequencers' disks have forgotten what those have seen; "+
		"if they can't be started, or have lost their disks, see \"weft confirm\"", len(awaited), namesOf(awaited[:min(len(awaited), named)]))
}

// awaitedKeepers returns those that a leader must wait for after a canvass, if any. It runs on the loop.
func (s *Standstill) awaitedKeepers(answers []Answer, end protocol.Proof) []*peers.Member {
	said, remembers := map[string]*protocol.Testimony{}, map[uint64]bool{s.Raft.ID: s.proofMemo.sawGrowth.Load()}
	for _, a := range answers {
		said[a.From.Name], remembers[raftloop.IDOf(a.From.Name)] = a.Testimony, a.SawGrowth
	}
	voters, heard := s.Status.Members.Voters, map[uint64]bool{s.Raft.ID: true}
	for _, a := range answers {
		heard[raftloop.IDOf(a.From.Name)] = true
	}
	known, _ := s.notes.keepers()
	roll := callRoll(known, said, s.givenUp, end)
	// Nothing tells damage from a torn write at such an end, but the logs of all other voters, or all the keepers.
	if isCompared := len(voters) > 1 && count(voters, heard) == len(voters); s.log.EndIsInDoubt() && !isCompared && roll.silent != nil {
		return roll.silent
	}
	if count(voters, remembers) > len(voters)/2 {
		return nil
	}
	return roll.awaited()
}

// WaitsForKeepers says why a leader may not go on after a canvass, or nothing. It asks the operator meanwhile, and runs on the loop.
func (s *Standstill) WaitsForKeepers(answers []Answer, end protocol.Proof) string {
	if awaited := s.awaitedKeepers(answers, end); awaited != nil && !s.Env.Confirmed(logEndQuestion(end)) {
		return waitingForKeepers(awaited)
	}
	return ""
}
