package chaos

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/lab/checker"
	"weft.dev/weft/lab/fault"
)

// A lasting fault stays in force until all that does not need its victims has been shown to go on.
// Like a procedure, one comes only if it is asked for, or after the last round of a run that has all faults.
var lastingFaults = map[string]func(*stage, *rand.Rand){
	"hanging-disk": (*stage).hangDisks,
	"partial-cut":  (*stage).cutPartly,
	longOutage:     (*stage).outlastRetention,
}

const (
	longOutage = "long-outage"
	// briefRetention is that of a run which has a long outage, unless it is given one.
	briefRetention = 10 * time.Second

	// A node that is only partly there takes seconds to notice. So these are longer than for an outage.
	partialJudged = 4 * time.Second
	partialGrace  = 6 * time.Second
)

// lastFault draws the lasting fault that follows a run's rounds, if any. It has a stream of its own, as lastProcedure has.
func lastFault(config Config) (name string, r *rand.Rand) {
	r = rand.New(rand.NewPCG(config.Seed, 5))
	if config.Faults == nil && config.Rounds >= procedureRounds {
		name = pick(r, allowed(lastingFaults, nil))
	}
	return name, r
}

// retentionOf returns the retention that a run needs, or 0 for the default.
func retentionOf(config Config) time.Duration {
	if last, _ := lastFault(config); config.Retention == 0 && (last == longOutage || slices.Contains(config.Faults, longOutage)) {
		return briefRetention
	}
	return config.Retention
}

// bearable draws nodes that the network must do without, and says what may wait for them.
func (s *stage) bearable(r *rand.Rand) (names []string, excused *checker.Outage) {
	excused = &checker.Outage{Group: checker.NoGroup}
	roles := slices.DeleteFunc(slices.Clone(cluster.NodeRoles), func(role cluster.Role) bool {
		least := 1
		if role == cluster.History && s.record.Retention > 0 { // another must answer for what is pruned
			least = 2
		}
		return len(s.role(role)) < least
	})
	switch role := pick(r, append(roles, cluster.Sequencer, cluster.Host)); {
	case role == cluster.Sequencer && r.IntN(3) > 0:
		return []string{s.leader()}, excused
	case role == cluster.Host:
		g := r.IntN(len(s.knots))
		hosts := s.victimsAmong(r, role, s.group(g), false)
		if len(hosts) == len(s.group(g)) {
			excused.Group = g
		}
		return hosts, excused
	default:
		i := r.IntN(len(s.role(role)))
		if role == cluster.Gateway {
			excused.Gateways = []int{i}
		}
		return s.role(role)[i : i+1], excused
	}
}

// hangDisks has writes, reads or both never return, while the nodes answer pings.
func (s *stage) hangDisks(r *rand.Rand) {
	s.calm()
	names, excused := s.bearable(r)
	what := pick(r, []string{"writes", "reads", "reads and writes"})
	s.board.set(names, func(c *fault.Condition) { c.WritesHang, c.ReadsHang = what != "reads", what != "writes" })
	defer s.board.set(names, func(c *fault.Condition) { c.WritesHang, c.ReadsHang = false, false })
	s.endure(excused, "the %s of %v hang", what, names)
}

// cutPartly takes some of the nodes' links, in one direction or both: those to one role, or to about half of all nodes.
func (s *stage) cutPartly(r *rand.Rand) {
	s.calm()
	names, excused := s.bearable(r)
	var others []string
	for len(others) == 0 {
		role, byRole := pick(r, cluster.NodeRoles), r.IntN(3) > 0
		others = s.names(func(n cluster.Node) bool {
			return !slices.Contains(names, n.Name) && (byRole && n.Role == role || !byRole && r.IntN(2) == 0)
		})
	}
	way := r.IntN(4)
	if way != 1 {
		defer s.board.cut(names, others)()
	}
	if way != 0 {
		defer s.board.cut(others, names)()
	}
	s.endure(excused, "%v are %s %v", names, cutWays[way], others)
}

// endure lets time pass under a fault. The checker demands that all which began early enough, and is not excused, has ended by then.
func (s *stage) endure(excused *checker.Outage, format string, args ...any) {
	defer s.note(&checker.Fault{Outage: excused}, format, args...)()
	s.sleep(partialJudged)
	excused.Judged = checker.Now()
	s.sleep(partialGrace)
	s.commit((excused.Group+1)%len(s.knots), roundTrips)
}

// outlastRetention keeps a group down until every relay has pruned the time at which it went. The others' progress is judged again and again.
func (s *stage) outlastRetention(r *rand.Rand) {
	operator, err := node.Dial(s.ClusterFile)
	if s.check(err); err != nil {
		return
	}
	defer operator.Close()
	s.calm()
	g := r.IntN(len(s.knots))
	how, mend := s.strikeGroup(r, g)
	defer mend()
	ctx, cancel := context.WithTimeout(s.ctx, 2*s.record.Retention+patience)
	defer cancel()
	head, err := operator.Latest(ctx)
	if s.check(err); err != nil {
		return
	}
	for _, relay := range operator.Relays() {
		for {
			_, err := protocol.Block.Call(ctx, relay.Peer, &protocol.BlockRequest{Number: head.Block + 1})
			if rpc.CodeOf(err) == rpc.Pruned {
				break
			} else if ctx.Err() != nil {
				s.fail(errors.New(relay.Name + " did not prune the log while a group was down"))
				return
			}
			s.judgeOutage(g, how, func() {})
		}
	}
}
