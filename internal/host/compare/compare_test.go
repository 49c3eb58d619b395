package compare

import (
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
)

const (
	gateway entry.NodeID = iota + 1
	otherGateway
	replica
)

// The entries here write a key of group 0, which is the comparer's, and one of group 1.
const ownKey, foreignKey = 0, 1

// entryAt returns an entry whose keys were last written at a position, or an exact one for 0.
func entryAt(p, writer entry.Position) *entry.Entry {
	e := &entry.Entry{Place: entry.Place{Position: p}}
	for g := range entry.Group(2) {
		e.Claims = append(e.Claims, entry.Claim{Key: entry.Key{Address: common.Address{byte(g)}}, Write: true, Group: g, Writer: writer})
	}
	return e
}

// run adds one to both keys.
func run(e *entry.Entry, own, foreign byte) *entry.Outcome {
	return &entry.Outcome{
		Position: e.Position, Verdict: entry.Committed, GasUsed: 30_000, Code: [][]byte{{0x60}},
		Logs:    []entry.Log{{Address: common.Address{1}, Topics: []common.Hash{{1}}, Data: []byte{1}, Group: 1}},
		Inputs:  e.PackInputs([]common.Hash{ownKey: {own}, foreignKey: {foreign}}),
		Outputs: e.PackOutputs([]common.Hash{ownKey: {own + 1}, foreignKey: {foreign + 1}}),
	}
}

func settle(o *entry.Outcome, source entry.NodeID) *entry.Settlement {
	note := o.Settlement(common.Address{}, 0)
	note.Source = source
	return &note
}

func expect(t *testing.T, c *Comparer, wantCompared int, want ...Difference) {
	t.Helper()
	if compared, got := c.Compare(); compared != wantCompared || !slices.Equal(got, want) {
		t.Errorf("compared %d and found %+v, want %d and %+v", compared, got, wantCompared, want)
	}
}

func TestEveryPartOfAResultIsCompared(t *testing.T) {
	wrongRun := []Difference{{Position: 2, Suspect: gateway, WrongRun: true}}
	for name, test := range map[string]struct {
		change func(*entry.Outcome)
		want   []Difference
	}{
		"the same":           {func(*entry.Outcome) {}, nil},
		"without groups":     {func(o *entry.Outcome) { o.Logs[0].Group, o.Digest = 0, 7 }, nil},
		"as a host tells it": {func(o *entry.Outcome) { o.Code = nil }, nil},
		"from a host's disk": {func(o *entry.Outcome) { o.Code, o.Inputs, o.Outputs = nil, nil, nil }, nil},
		"the verdict":        {func(o *entry.Outcome) { o.Verdict = entry.Reverted }, wrongRun},
		"the gas":            {func(o *entry.Outcome) { o.GasUsed++ }, wrongRun},
		"a log's address":    {func(o *entry.Outcome) { o.Logs[0].Address[0]++ }, wrongRun},
		"a topic":            {func(o *entry.Outcome) { o.Logs[0].Topics[0][0]++ }, wrongRun},
		"a log's data":       {func(o *entry.Outcome) { o.Logs[0].Data[0]++ }, wrongRun},
		"a lost log":         {func(o *entry.Outcome) { o.Logs = nil }, wrongRun},
		"the revert data":    {func(o *entry.Outcome) { o.Output = []byte{1} }, wrongRun},
		"an output":          {func(o *entry.Outcome) { o.Outputs[len(o.Outputs)-1]++ }, wrongRun},
		"new code":           {func(o *entry.Outcome) { o.Code[0][0]++ }, wrongRun},
		"a host answered so": {func(o *entry.Outcome) { o.GasUsed, o.Answerer = 1, replica }, []Difference{{Position: 2, Suspect: replica, WrongRun: true}}},
	} {
		t.Run(name, func(t *testing.T) {
			for _, writer := range []entry.Position{0, 1} {
				c, e := New(0), entryAt(2, writer)
				c.Expect(e)
				c.Ran(Result{Outcome: run(e, 5, 5)})
				theirs := run(e, 5, 5)
				test.change(theirs)
				c.Settled(settle(theirs, gateway))
				expect(t, c, 1, test.want...)
			}
		})
	}
}

func TestWhoIsBlamedForInputs(t *testing.T) {
	e := entryAt(2, 1)
	answered := func(o *entry.Outcome) *entry.Settlement {
		o.Answerer = replica
		return settle(o, gateway)
	}
	told := Result{Outcome: run(e, 6, 5), Corrected: map[int]common.Hash{ownKey: {5}}} // it ran on 6, but its own state has 5
	for name, test := range map[string]struct {
		ours    Result
		note    *entry.Settlement
		suspect entry.NodeID
	}{
		"the source, for the group's own key":       {Result{Outcome: run(e, 5, 5)}, settle(run(e, 6, 5), gateway), gateway},
		"nobody, for another group's key":           {Result{Outcome: run(e, 5, 5)}, settle(run(e, 5, 6), gateway), 0},
		"the host that found them":                  {Result{Outcome: run(e, 5, 5)}, answered(run(e, 6, 5)), replica},
		"the source, though this host took them":    {told, settle(run(e, 6, 5), gateway), gateway},
		"nobody, if another host misled this one":   {told, settle(run(e, 5, 5), gateway), 0},
		"the source of a void that gives no reason": {Result{Outcome: run(e, 5, 5)}, &entry.Settlement{Position: 2, Verdict: entry.Void, Source: gateway}, gateway},
	} {
		t.Run(name, func(t *testing.T) {
			c := New(0)
			c.Expect(e)
			c.Settled(test.note)
			c.Ran(test.ours)
			expect(t, c, 1, Difference{Position: 2, Suspect: test.suspect})
		})
	}
}

func TestANodeThatBuiltOnAWrongSettlementIsNotBlamed(t *testing.T) {
	c, first, second := New(0), entryAt(1, 0), entryAt(2, 1)
	c.Expect(first)
	c.Expect(second)
	c.Ran(Result{Outcome: run(first, 0, 0)})
	c.Ran(Result{Outcome: run(second, 1, 1)})

	c.Settled(settle(run(second, 9, 1), otherGateway))
	expect(t, c, 0) // the first one's settlement is late
	if awaited := c.Awaited(0, 10); !slices.Equal(awaited, []entry.Position{1}) {
		t.Errorf("it awaits %v", awaited)
	}
	c.Settled(settle(run(first, 8, 0), gateway))
	expect(t, c, 2, Difference{Position: 1, Suspect: gateway, WrongRun: true}, Difference{Position: 2})
}

func TestAnEntryThatIsNeverSettledIsGivenUp(t *testing.T) {
	c := New(0)
	c.Expect(entryAt(1, 0))
	c.Expect(entryAt(2, 0))
	if abandoned := c.Forget(2); abandoned != 1 || len(c.pairs) != 1 || !slices.Equal(c.Awaited(0, 10), []entry.Position{2}) {
		t.Errorf("it gave up on %d, and has %d", abandoned, len(c.pairs))
	}
}

func TestOnlyAnotherNodesSettlementConfirmsAResult(t *testing.T) {
	for name, change := range map[string]func(*entry.Settlement){
		"it differs":            func(s *entry.Settlement) { s.GasUsed++ },
		"the host had answered": func(s *entry.Settlement) { s.Answerer = replica },
		"its digest differs":    func(s *entry.Settlement) { s.Digest++ },
		"it has not come":       func(s *entry.Settlement) { s.Position = 9 },
	} {
		c := New(0)
		c.Self = replica
		for p := entry.Position(1); p <= 3; p++ {
			e := entryAt(p, 0)
			note := settle(run(e, 0, 0), gateway)
			if p == 2 {
				change(note)
			}
			c.Expect(e)
			c.Ran(Result{Outcome: run(e, 0, 0)})
			c.Settled(note)
		}
		if c.Compare(); c.Confirmed(0) != 1 || c.Confirmed(2) < 3 {
			t.Errorf("%s at position 2, but results are confirmed up to %d, and after it up to %d", name, c.Confirmed(0), c.Confirmed(2))
		}
	}
}

func TestOnlyASecondComputationConfirmsAResult(t *testing.T) {
	for name, test := range map[string]struct {
		change func(*entry.Settlement)
		want   Finding
	}{
		"the same":          {func(*entry.Settlement) {}, Confirmed},
		"a host's answer":   {func(s *entry.Settlement) { s.Answerer = replica }, Unconfirmed},
		"without writes":    {func(s *entry.Settlement) { s.Writes = 0 }, Unconfirmed},
		"only a verdict":    {func(s *entry.Settlement) { s.Receipt = 0 }, Unconfirmed},
		"another digest":    {func(s *entry.Settlement) { s.Digest++ }, Unconfirmed},
		"another receipt":   {func(s *entry.Settlement) { s.Receipt++ }, Differs},
		"from other inputs": {func(s *entry.Settlement) { s.Inputs[len(s.Inputs)-1]++ }, Differs},
	} {
		c, e, got := New(0), entryAt(2, 1), Awaited
		c.Found = func(_ entry.Position, finding Finding) { got = finding }
		note := settle(run(e, 1, 1), gateway)
		test.change(note)
		c.Expect(e)
		c.Settled(note)
		c.Ran(Result{Outcome: run(e, 1, 1)})
		if c.Compare(); got != test.want {
			t.Errorf("%s: found %d, want %d", name, got, test.want)
		}
	}
}
