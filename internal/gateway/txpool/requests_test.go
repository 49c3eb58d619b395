package txpool_test

import (
	"context"
	"errors"
	"math/rand/v2"
	"testing"

	"weft.dev/weft/internal/gateway/txpool"
)

// It counts the requests that each departure moves, which stands for the time that it takes.
func TestARequestLeavesWithoutAPassOverTheOthers(t *testing.T) {
	n := start(t, setup{})
	g, a := n.gateways[0], n.newAccount()
	tx := a.into(0, 1)
	var all []*submission
	for range 1000 {
		all = append(all, g.take(tx))
	}
	n.pass(promptly)
	rand.New(rand.NewPCG(1, 1)).Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	for _, s := range all[:900] {
		before := g.RequestsOf(tx.Hash)
		g.Abandon(&s.request, context.Canceled)
		if moved := countMoved(before, g.RequestsOf(tx.Hash)); moved > 1 || !errors.Is(s.err, context.Canceled) {
			t.Fatalf("to end one request moved %d others, and it got %v", moved, s.err)
		}
	}
	g.take(a.into(0, 0))
	for _, s := range all[900:] {
		s.runs(10 * promptly)
	}
}

func countMoved(before, after []*txpool.Request) (moved int) {
	for i := range after {
		if after[i] != before[i] {
			moved++
		}
	}
	return moved
}
