package agreement

import (
	"slices"
	"strings"
	"testing"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/platform/step"
)

// Two checksums of the same work.
const right, wrong = 1, 3

// A stage is a panel's world and its caller. A node's name is its machine, a dash and its role. The first node has the panel.
type stage struct {
	Caller
	clock  step.Clock
	panel  *Panel
	roster *Roster
	// answer returns a node's checksum. With neither that nor an error, the node stays silent.
	answer    func(node string, isHeavy bool) (uint64, error)
	delay     func(node string) time.Duration // of its reruns, if set
	suspects  []string
	standoffs []Standoff
}

func newStage(answer func(node string, isHeavy bool) (uint64, error), names ...string) *stage {
	var nodes []cluster.Node
	var forerunners []string
	for _, name := range names {
		machine, role, _ := strings.Cut(name, "-")
		if nodes = append(nodes, cluster.Node{Name: name, Role: cluster.Role(role), Addr: machine + ":1"}); role == string(cluster.Forerunner) {
			forerunners = append(forerunners, name)
		}
	}
	s := &stage{roster: NewRoster(names[0], nodes, forerunners), answer: answer}
	s.panel = New(&s.clock, s, s, 0)
	s.panel.Roster()
	return s
}

func (s *stage) Roster() *Roster              { return s.roster }
func (s *stage) Object(o *protocol.Objection) { s.suspects = append(s.suspects, o.Suspect) }
func (s *stage) TellStandoff(t Standoff)      { s.standoffs = append(s.standoffs, t) }
func (s *stage) Decided(*Case)                {}
func (s *stage) Patience() time.Duration      { return 20 * time.Millisecond }

func (s *stage) Work(c *Case) entry.Work {
	return entry.Work{Entry: &entry.Entry{Attempt: entry.Attempt{GasClaim: c.Gas}}}
}

func (s *stage) Runs(node string, request *protocol.RunsRequest, done func(*protocol.RunsReply, error)) {
	sum, err := s.answer(node, false)
	runs := slices.Repeat([]protocol.Forerun{{State: protocol.RunDone, Sum: sum}}, len(request.Wanted))
	s.clock.After(time.Millisecond, func() { done(&protocol.RunsReply{Runs: runs}, err) })
}

func (s *stage) Rerun(node string, request *protocol.RerunRequest, done func(*protocol.RerunReply, error)) {
	sum, err := s.answer(node, len(request.Wanted) > 0 && request.Wanted[0].Entry.GasClaim == heavyGas)
	if sum != 0 || err != nil {
		runs := slices.Repeat([]protocol.Forerun{{State: protocol.RunDone, Sum: sum}}, len(request.Wanted))
		takes := time.Millisecond
		if s.delay != nil {
			takes += s.delay(node)
		}
		s.clock.After(takes, func() { done(&protocol.RerunReply{Runs: runs}, err) })
	}
}

const lightGas, heavyGas = 21_000, 16_000_000

func (s *stage) begin(gas, sum uint64, helper string) *Case {
	c := &Case{Gas: gas, Helper: s.roster.Find(entry.NodeIDOf(helper))}
	s.panel.Open(c)
	s.panel.Begin(c, Run{By: s.roster.Self, Sum: sum, Outcome: new(entry.Outcome)})
	return c
}

func (s *stage) pass(d time.Duration) {
	for end := s.clock.Now() + d; s.clock.Now() < end; s.clock.Advance(s.clock.Now() + time.Millisecond) {
		s.panel.Flush()
	}
}

// onB has the nodes of machine b answer so, and all others rightly.
func onB(sum uint64, err error) func(string, bool) (uint64, error) {
	return func(node string, _ bool) (uint64, error) {
		if strings.HasPrefix(node, "b-") {
			return sum, err
		}
		return right, nil
	}
}

var errBusy, errDown = rpc.Errorf(rpc.NotReady, "busy"), rpc.Errorf(rpc.Unreachable, "down")

// Machine a has the only sequencer, so it may go on alone.
var twoMachines = []string{"a-gateway", "a-sequencer", "a-relay", "b-gateway", "b-relay", "b-history", "b-host"}

func TestOfTwoMachinesThatDifferNeitherWins(t *testing.T) {
	s := newStage(onB(wrong, nil), twoMachines...)
	c := s.begin(lightGas, right, "")
	s.pass(3 * time.Second)
	for i := range c.runs { // as if each had brought its outcome
		c.runs[i].Outcome = new(entry.Outcome)
	}
	if s.panel.advance(c); c.Agreed != nil {
		t.Fatalf("%s and %s have decided", c.Agreed.By.Name, c.Second.Name)
	}
	s.answer = onB(right, nil)
	if s.pass(2 * time.Second); c.Agreed == nil || c.Second.Machine == c.Agreed.By.Machine {
		t.Errorf("once the other machine is mended, %+v is agreed with %+v", c.Agreed, c.Second)
	}
}

func TestABusyMachineIsWaitedFor(t *testing.T) {
	for _, gas := range []uint64{lightGas, heavyGas} {
		s := newStage(onB(0, errBusy), twoMachines...)
		var cases []*Case
		for range 3 { // the later ones find the nodes paused
			cases = append(cases, s.begin(gas, right, ""))
			s.pass(time.Second)
		}
		if slices.ContainsFunc(cases, func(c *Case) bool { return c.Agreed != nil }) {
			t.Errorf("with %d gas, one machine has decided although the other answers", gas)
		}
		s.answer = onB(0, errDown)
		if s.pass(3 * time.Second); slices.ContainsFunc(cases, (*Case).isOpen) {
			t.Errorf("with %d gas, it still waits for a machine that is down", gas)
		}
	}
}

func TestAHelpedRunIsNotMatchedOnItsHelpersMachine(t *testing.T) {
	for _, other := range []string{"b-forerunner", "b-relay"} {
		s := newStage(onB(wrong, nil), "a-lane", "b-gateway", other, "c-sequencer")
		c := s.begin(lightGas, wrong, "b-gateway")
		if s.pass(time.Second); c.Agreed != nil && c.Agreed.Sum == wrong {
			t.Errorf("%s has confirmed its own machine's mistake", c.Second.Name)
		}
	}
}

func TestALaneThatHasOnlyItsHelpersMachineRunsAgainWithoutHelp(t *testing.T) {
	s := newStage(onB(right, nil), "a-lane", "b-gateway", "b-sequencer")
	c := s.begin(lightGas, right, "b-gateway")
	s.pass(100 * time.Millisecond)
	if c.Agreed == nil || slices.ContainsFunc(c.runs, func(r Run) bool { return r.helper != nil }) {
		t.Errorf("%+v is agreed, out of %+v", c.Agreed, c.runs)
	}
}

func TestAPausedNodeHoldsUpNoCaseThatTheOthersHaveRefusedOnce(t *testing.T) {
	hasRefused := false
	s := newStage(func(node string, _ bool) (uint64, error) {
		switch {
		case node == "b-gateway":
			return 0, nil
		case !hasRefused:
			hasRefused = true
			return 0, errBusy
		}
		return right, nil
	}, "a-gateway", "b-gateway", "c-sequencer")
	c := s.begin(lightGas, right, "")
	if s.pass(time.Second); c.Agreed == nil {
		t.Error("it waits for the paused node")
	}
}

func TestHeavyRerunsHoldUpNoLightOne(t *testing.T) {
	heavy := 0
	s := newStage(func(_ string, isHeavy bool) (uint64, error) {
		if isHeavy {
			heavy++
			return 0, nil
		}
		return right, nil
	}, "a-gateway", "b-sequencer")
	for range 10 {
		s.begin(heavyGas, right, "")
	}
	s.pass(2 * time.Millisecond)
	c := s.begin(lightGas, right, "")
	if s.pass(5 * time.Millisecond); c.Agreed == nil || heavy == 10 {
		t.Errorf("%+v is agreed, and the node has been sent %d heavy entries", c.Agreed, heavy)
	}
}

func TestAHelpedRunIsRepeatedBeforeAnybodyIsBlamed(t *testing.T) {
	for _, suspect := range []string{"b-gateway", "a-lane", ""} { // the last fault does not come again
		s := newStage(func(node string, _ bool) (uint64, error) {
			if node == suspect {
				return wrong, nil
			}
			return right, nil
		}, "a-lane", "b-gateway", "c-relay", "d-sequencer")
		c := s.begin(lightGas, wrong, "b-gateway")
		for _, name := range []string{"c-relay", "d-sequencer"} {
			s.panel.take(c, Run{By: s.roster.Find(entry.NodeIDOf(name)), Sum: right, Outcome: new(entry.Outcome)})
		}
		s.panel.advance(c)
		s.panel.Close(c)
		if s.pass(10 * time.Millisecond); !slices.Equal(s.suspects, strings.Fields(suspect)) {
			t.Errorf("it objects to %v, and should to %s", s.suspects, suspect)
		}
	}
}

func TestAStandoffIsToldUntilAThirdMachineDecides(t *testing.T) {
	errOfB, errOfC := error(nil), error(errDown)
	s := newStage(func(node string, _ bool) (uint64, error) {
		switch node {
		case "b-relay":
			return wrong, errOfB
		case "c-relay":
			return right, errOfC
		}
		return right, nil
	}, "a-gateway", "a-sequencer", "b-relay", "c-relay")
	c := s.begin(lightGas, right, "")
	s.pass(1500 * time.Millisecond)
	errOfB = errDown
	s.pass(2 * time.Second)
	if c.Agreed != nil || len(s.standoffs) != 3 || !slices.Equal(s.standoffs[2].Nodes, []string{"a-gateway", "b-relay"}) {
		t.Fatalf("%+v is agreed, and it has told %+v", c.Agreed, s.standoffs)
	}
	errOfC = nil
	s.pass(2 * time.Second)
	told := len(s.standoffs)
	if s.pass(3 * time.Second); c.Agreed == nil || c.Second.Name != "c-relay" || len(s.standoffs) > told {
		t.Errorf("%+v is agreed with %+v, and it has told %+v", c.Agreed, c.Second, s.standoffs[told:])
	}
}

func TestOneClientsHeavyRerunsHoldUpNoOthers(t *testing.T) {
	s := newStage(onB(right, nil), "a-gateway", "b-sequencer")
	begin := func(client uint64) *Case {
		c := &Case{Gas: heavyGas, Client: client}
		s.panel.Begin(c, Run{By: s.roster.Self, Sum: right, Outcome: new(entry.Outcome)})
		return c
	}
	for range 100 {
		begin(1)
	}
	s.pass(5 * time.Millisecond)
	c := begin(2)
	if s.pass(5 * time.Millisecond); c.Agreed == nil {
		t.Error("it waits behind the first client's")
	}
}

func TestRerunsLeaveANodeThatLosesHalfItsTime(t *testing.T) {
	const stop, cases = 30 * time.Millisecond, 2000
	for _, crowded := range []string{"b-gateway", "c-gateway"} { // one is the favourite
		s, asked := newStage(onB(right, nil), "a-gateway", "b-gateway", "c-gateway", "d-relay"), map[string]int{}
		s.delay = func(node string) time.Duration {
			if asked[node]++; node == crowded {
				return max(stop-s.clock.Now()%(2*stop), 0)
			}
			return 0
		}
		for range cases {
			s.begin(lightGas, right, "")
			s.pass(5 * time.Millisecond)
		}
		if asked[crowded] > cases/10 || asked["d-relay"] > 0 {
			t.Errorf("while %s was crowded, %d cases went to %v", crowded, cases, asked)
		}
	}
}
