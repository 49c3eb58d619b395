package runner

import (
	"fmt"
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/ethereum/go-ethereum/common"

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

func read(t *testing.T, o *Outbox, after entry.Position) ([]schedule.Told, entry.Position) {
	page, through := o.Page(after)
	told, err := Unpack(page, after, 0, placement.New(1))
	if err != nil {
		t.Fatal(err)
	}
	return told, through
}

func TestAnOutboxGivesWhatFollowsAPositionUntilItIsOld(t *testing.T) {
	o := NewOutbox(0)
	expect := func(after entry.Position, want string) {
		t.Helper()
		told, through := read(t, o, after)
		got := ""
		for _, one := range told {
			got += fmt.Sprint(one.Position, " ")
		}
		if got += fmt.Sprint("through ", through); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
	for _, p := range []entry.Position{1, 3, 4, 6} {
		o.Add(0, p, resultAt(p, 0).Encoded)
	}
	expect(0, "1 3 4 6 through 6")
	o.Advance(9)
	expect(3, "4 6 through 9")
	o.Forget(keptFor)
	expect(0, "through 9")
}

func TestAnOutboxAndItsPagesAreBounded(t *testing.T) {
	o := NewOutbox(0)
	for p := range entry.Position(100) {
		o.Add(0, p+1, resultAt(p+1, 1<<20).Encoded)
	}
	if told, through := read(t, o, 0); len(told) != 2 || told[0].Position != 100-keptBytes>>20+2 || through != told[1].Position {
		t.Errorf("a page has %d results, through %d", len(told), through)
	}
}
