package health

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/limits"
	"weft.dev/weft/internal/model/protocol"
)

// Nodes that all answer prove little. These say when work counts as stuck.
const (
	stillLimit  = 2 * time.Second // the log has not grown
	silentLimit = 3 * time.Second // a gateway has not reached the log
	ageLimit    = 5 * time.Second // a saved transaction has no outcome
	clockLimit  = 5 * time.Second // a sequencer's clock differs from the log's time
)

// Progress is how the saved transactions fare, as the leader sees it.
type Progress struct {
	StillMs    int64 `json:"stillMs"`    // since the log last grew
	Unfinished int   `json:"unfinished"` // saved, with no outcome in the log yet
	OldestMs   int64 `json:"oldestMs"`   // of those
	MostVoids  int   `json:"mostVoids"`
}

func ms(n int64) time.Duration { return time.Duration(n) * time.Millisecond }

func seconds(n int64) time.Duration { return ms(n).Round(time.Second) }

func (r *Report) add(severe bool, format string, args ...any) {
	r.Problems = append(r.Problems, Problem{severe, fmt.Sprintf(format, args...)})
}

// judgeProgress needs the nodes and groups to have been judged.
func (s *survey) judgeProgress(r *Report) {
	for _, n := range r.Nodes {
		if reply := s.replies[n.Name]; reply != nil && reply.Forked {
			r.add(true, "The log has forked, and %s has stopped: results since may be wrong", n.Name)
		}
	}
	leader := s.replies[r.Leader]
	if leader == nil || leader.Log == nil {
		return
	}
	log, backlog := leader.Log, &leader.Log.Backlog
	r.Progress = Progress{log.StillMs, backlog.Count, backlog.Oldest.AgeMs, backlog.MostVoid.Voids}
	for _, name := range log.Unlisted {
		r.add(true, `Sequencer %s still counts in the quorum, but was deleted from the list of nodes by hand: put it back, and use "weft node remove"`, name)
	}
	if ms(log.StillMs) > stillLimit {
		why := cmp.Or(strings.Join(log.Causes, "; "), "it proposes nothing; see its log and profile")
		r.add(true, "The log has stood still for %v, so nothing can be saved. %s leads, but %s", seconds(log.StillMs), r.Leader, why)
		return // all else is as of then
	}
	if log.Crowded {
		r.add(true, "The log is crowded by %d saved transactions without an outcome, so it takes only new ones that can't be void: busy contracts are slow until those have run", backlog.Count)
	}
	switch u := &backlog.MostVoid; {
	case u.Voids == limits.Voids:
		r.add(false, "Transaction %v has gone void %d times in %v, so only an exact attempt will do: which keys its call of %v uses keeps changing",
			u.Hash, u.Voids, seconds(u.AgeMs), u.To)
	case u.Voids > limits.Voids:
		r.add(true, "Transaction %v has gone void %d times, though an exact attempt can't be void: that is a bug", u.Hash, u.Voids)
	}
	if u := &backlog.Oldest; ms(u.AgeMs) > ageLimit {
		r.add(true, "%d saved transactions have no outcome yet, the oldest for %v: %v %s", backlog.Count, seconds(u.AgeMs), u.Hash, r.whyUnfinished(u))
	}
	if TimeIsBehind(s.replies) {
		r.add(true, `block.timestamp is behind most sequencers' clocks: if they are right, run "weft time confirm"; if not, set them right`)
	} else if mostClocks(s.replies, func(ahead time.Duration) bool { return ahead < -clockLimit }) {
		r.add(false, "block.timestamp is ahead of most sequencers' clocks, and stands still until they reach it")
	}
	for _, n := range r.Nodes {
		if n.State != OK {
			continue
		}
		reply := s.replies[n.Name]
		if silent := min(log.SilentMs[n.Name], reply.UptimeMs); ms(silent) > silentLimit {
			r.add(true, "%s runs, but nothing from it has reached the log for %v: see its log, and its link to %s", n.Name, seconds(silent), r.Leader)
		}
		// One that is behind compares its clock with old records.
		if own := reply.Log; own != nil && ms(own.ClockErrorMs).Abs() > clockLimit && reply.Block+entry.BlocksPerSecond >= leader.Block {
			side := map[bool]string{true: "ahead of", false: "behind"}[own.ClockErrorMs > 0]
			r.add(false, "The clock of %s is %v %s the log's time", n.Name, seconds(own.ClockErrorMs).Abs(), side)
		}
	}
}

// TimeIsBehind reports whether the clocks of most sequencers among the replies are far ahead of the log's time.
func TimeIsBehind(replies map[string]*protocol.HealthReply) bool {
	return mostClocks(replies, func(ahead time.Duration) bool { return ahead > clockLimit })
}

// mostClocks reports whether something holds for the errors of most sequencers' clocks.
// A sequencer that is behind the others does not count, since it compares its clock with old records.
func mostClocks(replies map[string]*protocol.HealthReply, holds func(ahead time.Duration) bool) bool {
	var newest uint64
	for _, reply := range replies {
		if reply.Log != nil {
			newest = max(newest, reply.Block)
		}
	}
	var counted, holding int
	for _, reply := range replies {
		if reply.Log != nil && reply.Block+entry.BlocksPerSecond >= newest {
			if counted++; holds(ms(reply.Log.ClockErrorMs)) {
				holding++
			}
		}
	}
	return holding > counted/2
}

// judgeWaits reports the work that stands still outside the log, which it may although every node answers the operator.
func (s *survey) judgeWaits(r *Report) {
	for _, member := range s.members {
		reply := s.replies[member.Name]
		if reply == nil || len(reply.HeldUp) == 0 {
			continue
		}
		count, commonest := 0, ""
		for _, state := range slices.Sorted(maps.Keys(reply.HeldUp)) {
			if count += reply.HeldUp[state]; reply.HeldUp[state] > reply.HeldUp[commonest] {
				commonest = state
			}
		}
		what := cmp.Or(waitsInWords[commonest], commonest)
		if commonest == "group" && len(reply.Waiting) > 0 {
			g := slices.MaxFunc(reply.Waiting, func(a, b protocol.GroupCount) int { return a.Count - b.Count }).Group
			if state := r.group(g).State; state == Down || state == Lagging {
				continue // that has been said
			}
			what = fmt.Sprintf("group %d, which answers the operator: see the gateway's links to its hosts", g)
		}
		r.add(true, "%d transactions have been held up at %s for over %v. Most wait for %s", count, member.Name, protocol.HeldUpAfter, what)
	}
	if leader := s.replies[r.Leader]; leader != nil && leader.UnsealedMs > 0 {
		r.add(true, "Sealing trails the log by %v, as far as the leader has heard, so nothing more is pruned: see the history nodes", seconds(leader.UnsealedMs))
	}
}

// Err is nil if nothing is held up or may be wrong, and every node on the list answers.
func (r *Report) Err() error {
	if slices.ContainsFunc(r.Problems, func(p Problem) bool { return p.Severe }) {
		return errors.New("the network is not healthy")
	}
	nodes := slices.Clone(r.Nodes)
	for _, g := range r.Groups {
		nodes = append(nodes, g.Hosts...)
	}
	if i := slices.IndexFunc(nodes, func(n Node) bool { return n.State == Down }); i >= 0 {
		return fmt.Errorf("the network works, but %s is down", nodes[i].Name)
	}
	return nil
}

func (r *Report) whyUnfinished(u *protocol.Unfinished) string {
	if u.Void {
		why := fmt.Sprintf("was void at position %d, and no gateway has tried it again", u.Position)
		if i := slices.IndexFunc(r.Groups, func(g Group) bool { return g.State == Down }); i >= 0 {
			why += fmt.Sprintf(", perhaps because it needs group %d", i)
		}
		return why
	}
	if u.Voids > 0 {
		return fmt.Sprintf("is at position %d, after %d void attempts to call %v", u.Position, u.Voids, u.To)
	}
	for _, number := range u.Groups {
		if slices.ContainsFunc(r.group(number).Hosts, func(n Node) bool { return n.Position >= u.Position }) {
			return fmt.Sprintf("has run in group %d, but no gateway has told the log", number)
		}
	}
	for _, number := range u.Groups {
		if g := r.group(number); g.State == Down {
			return fmt.Sprintf("waits for group %d, which is down", number)
		}
	}
	return fmt.Sprintf("is at position %d, which group %d has not got to", u.Position, u.Groups[0])
}
