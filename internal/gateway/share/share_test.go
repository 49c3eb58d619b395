package share

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
)

func TestGreedyClientsLeaveSomeForTheNext(t *testing.T) {
	p, got := NewPool(4096), []int{}
	for client := range 4 {
		n := 0
		for p.Take(fmt.Sprint(client), 1) {
			n++
		}
		got = append(got, n)
	}
	if fmt.Sprint(got) != "[2049 1024 512 256]" {
		t.Fatalf("one after another they got %v", got)
	}
	for client, n := range got {
		p.Return(fmt.Sprint(client), n)
	}
	if p.Free() != 4096 || len(p.held) > 0 || p.Take("a", 4097) {
		t.Errorf("at the end %d are free, and these are held: %v", p.Free(), p.held)
	}
}

func TestABudgetBoundsItsRepliesTogether(t *testing.T) {
	pool := NewPool(100_000)
	b := &Budget{Pool: pool, Client: "a", Bytes: 90_000}
	first, second := &Reply{Budget: b}, &Reply{Budget: b}
	for i, step := range []struct{ got, want error }{
		{Reserve(WithReply(t.Context(), first), 80_000), nil},
		{second.Resize(20_000), LimitError{90_000}},
		{second.Resize(5_000), LimitError{}}, // the client has more than half the pool
		{first.Resize(1_000), nil},
		{second.Resize(20_000), nil},
		{(&Reply{Budget: &Budget{Pool: NewPool(0), Bytes: 90_000}}).Resize(smallReplyBytes), nil},
	} {
		if step.got != step.want {
			t.Errorf("step %d: got %v, want %v", i, step.got, step.want)
		}
	}
	if b.Close(); pool.Free() != 100_000 {
		t.Errorf("only %d are free again", pool.Free())
	}
}

func TestOneClientCannotTakeEveryTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		turns, taken := NewTurns(4), make(chan bool, 100)
		ctx, end := context.WithCancel(t.Context())
		for range cap(taken) {
			go func() { taken <- turns.Take(ctx, "greedy") == nil }()
		}
		if synctest.Wait(); len(taken) != 2 || turns.Take(ctx, "other") != nil {
			t.Errorf("the greedy client has %d turns", len(taken))
		}
		end()
		if synctest.Wait(); len(turns.clients) > 0 || !turns.all.TryAcquire(4) {
			t.Error("turns outlast their calls")
		}
	})
}
