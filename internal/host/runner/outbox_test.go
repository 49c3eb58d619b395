package runner

import (
	"fmt"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/host/compare"
	"weft.dev/weft/internal/host/schedule"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/placement"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/model/stored"
)

// resultAt sets a key to the position.
func resultAt(p entry.Position, outputBytes int) *protocol.Result {
	o := &entry.Outcome{Position: p, Verdict: entry.Committed, Output: make([]byte, outputBytes), Changes: []entry.Change{{After: common.Hash{byte(p)}}}}
	o.Digest = xxhash.Sum64(o.AppendDigested(nil))
	r := &protocol.Result{Record: protocol.Record{Position: p}, Outcome: o}
	r.Encoded = stored.AppendResult(nil, r)
	return r
}

func add(o *Outbox, r *protocol.Result, finding compare.Finding) {
	o.Add(0, r.Outcome, r.Encoded, finding)
}

func read(t *testing.T, o *Outbox, now time.Duration, after entry.Position) ([]schedule.Told, entry.Position) {
	page, through := o.Page(now, after)
	told, err := Unpack(page, after, 0, placement.New(1))
	if err != nil {
		t.Fatal(err)
	}
	return told, through
}

func TestOnlyConfirmedResultsAreGivenOut(t *testing.T) {
	o := NewOutbox(0, 0)
	expect := func(now time.Duration, after entry.Position, want string) {
		t.Helper()
		told, through := read(t, o, now, after)
		got := ""
		for _, one := range told {
			got += fmt.Sprintf("%d:%v ", one.Position, one.IsConfirmed())
		}
		if got += fmt.Sprint("through ", through); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
	for p := range entry.Position(6) {
		add(o, resultAt(p+1, 0), compare.Awaited)
	}
	o.Advance(9)
	expect(0, 0, "through 0")
	for p, finding := range []compare.Finding{1: compare.Confirmed, compare.Unconfirmed, compare.Differs, compare.Confirmed, compare.Awaited, compare.Confirmed} {
		o.Judge(entry.Position(p), finding)
	}
	expect(0, 0, "1:true 3:false 4:true through 4")
	expect(settlementOverdue, 3, "4:true 6:true through 9")
	o.Forget(keptFor)
	expect(keptFor, 0, "through 9")
}

func TestAnOutboxAndItsPagesAreBounded(t *testing.T) {
	o := NewOutbox(0, 0)
	for p := range entry.Position(100) {
		add(o, resultAt(p+1, 1<<20), compare.Confirmed)
	}
	if told, through := read(t, o, 0, 0); len(told) != 2 || told[0].Position != 100-keptBytes>>20+2 || through != told[1].Position {
		t.Errorf("a page has %d results, through %d", len(told), through)
	}
}

// Nothing but the runner has computed entry 2, and the finisher of entry 3 has built on that.
func TestAResultCountsOnlyIfTheEarlierOnesAreTheRunners(t *testing.T) {
	for _, agrees := range []bool{true, false} {
		o := NewOutbox(0, 0)
		for p, finding := range []compare.Finding{compare.Confirmed, compare.Unconfirmed, compare.Confirmed} {
			add(o, resultAt(entry.Position(p+1), 0), finding)
		}
		told, through := read(t, o, 0, 0)
		g := schedule.New(0, 0)
		g.Defer()
		g.Tell(&told[0])
		g.Hold(&entry.Entry{Place: entry.Place{Position: 2}}, nil)
		g.Tell(&told[1])
		g.ToldThrough(through)
		ready := g.Ready(nil)
		if _, executed := g.Prefix(); len(ready) != 1 || executed != 1 || g.Newest(entry.Key{}).Value[0] != 1 {
			t.Fatalf("before its own run, %d tasks are ready, and it has got to %d", len(ready), executed)
		}
		own, want := resultAt(2, 0).Outcome, [3]entry.Position{3, 3, 0}
		if !agrees {
			own.Digest, want = 0, [3]entry.Position{2, 1, 3}
		}
		g.Finish(ready[0], own)
		_, executed := g.Prefix()
		if got := [3]entry.Position{executed, entry.Position(g.Newest(entry.Key{}).Value[0]), g.Diverged()}; got != want {
			t.Errorf("agreeing: %v. Its prefix, the key's writer and the divergence are at %v, not %v", agrees, got, want)
		}
	}
}

func TestALineageCountsTheResultsOfAnotherRunnersTurn(t *testing.T) {
	o := NewOutbox(0, 0)
	add(o, resultAt(1, 0), compare.Confirmed)
	o.Pass(resultAt(2, 0).Outcome)
	add(o, resultAt(3, 0), compare.Confirmed)
	if told, _ := read(t, o, 0, 2); len(told) != 1 || told[0].Before != protocol.Lineage(0).With(resultAt(1, 0).Outcome).With(resultAt(2, 0).Outcome) {
		t.Errorf("it tells %+v", told)
	}
}
