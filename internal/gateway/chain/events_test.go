package chain

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

func TestPagesInAnyOrderGiveAWholeStretchWithinTheBound(t *testing.T) {
	const last, maxBytes = 40, 20_000
	for seed := range uint64(200) {
		r := rand.New(rand.NewPCG(seed, 0))
		var all []protocol.Event
		pages := make([][]protocol.Event, 4) // a transaction may log in several groups
		for p := range entry.Position(last) {
			for index := range r.Uint32N(5) {
				e := protocol.Event{Record: protocol.Record{Position: p + 1}, Index: index, Log: entry.Log{Data: make([]byte, r.IntN(1+r.IntN(20_000)))}}
				group := r.IntN(len(pages))
				all, pages[group] = append(all, e), append(pages[group], e)
			}
		}
		g := &gathering{last: last, maxBytes: maxBytes}
		for _, page := range pages {
			if err := g.add(t.Context(), page); err != nil {
				t.Fatal(err)
			}
		}
		g.sort()
		want := slices.DeleteFunc(all, func(e protocol.Event) bool { return e.Record.Position > g.last })
		if len(want) == 0 || !reflect.DeepEqual(g.events, want) {
			t.Fatalf("seed %d: %d events up to position %d, want %d", seed, len(g.events), g.last, len(want))
		}
		if several := want[0].Record.Position != want[len(want)-1].Record.Position; several && g.bytes > maxBytes {
			t.Fatalf("seed %d: %d bytes", seed, g.bytes)
		}
	}
}
