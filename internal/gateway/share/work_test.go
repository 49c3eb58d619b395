package share

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

const requestsAtOnce = 8

func TestAClientGetsOneCoreOfWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, began := NewWork(requestsAtOnce), time.Now()
		for range 100 {
			end, _ := w.Begin(t.Context(), "greedy", 0)
			end(50 * time.Millisecond)
		}
		if took, want := time.Since(began), 99*50*time.Millisecond-workBurst; took != want {
			t.Errorf("5 s of work began within %v, not %v", took, want)
		}
		began = time.Now()
		for _, client := range []string{"modest", ""} {
			if err := w.Pay(t.Context(), client, time.Hour); err != nil || time.Since(began) > 0 {
				t.Errorf("client %q waited %v for another's debt: %v", client, time.Since(began), err)
			}
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if w.Pay(ctx, "modest", 0) == nil {
			t.Error("a debt of an hour was paid off in a minute")
		}
		if len(w.open) > 0 {
			t.Errorf("%d routes are left", len(w.open))
		}
	})
}

func TestOpenRequestsHoldUpOnlyTheirClientAtTheirSource(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := NewWork(requestsAtOnce)
		begins := func(client string, source int) bool {
			ctx, leave := context.WithTimeout(t.Context(), time.Second)
			defer leave() // which must not end the turn: the source is still at work
			_, err := w.Begin(ctx, client, source)
			return err == nil
		}
		for range requestsAtOnce {
			if !begins("greedy", 0) {
				t.Fatal("a request within the bound had to wait")
			}
		}
		if begins("greedy", 0) {
			t.Error("a request beyond the bound began")
		}
		if !begins("greedy", 1) || !begins("modest", 0) {
			t.Error("another source or another client was held up")
		}
	})
}

func TestALargeReplyIsChargedEvenIfItHasNoRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := &Budget{Pool: NewPool(1000), Work: NewWork(requestsAtOnce), Client: "greedy", Bytes: 1000}
		if Reserve(WithReply(t.Context(), &Reply{Budget: budget}), 1<<20) == nil {
			t.Fatal("the reply had room")
		}
		if owed := budget.Work.debtOf("greedy").Owed(0); owed != ReplyByteCost<<20 {
			t.Errorf("its client owes %v", owed)
		}
	})
}

func TestWaitingRequestsDoNotAllBeginOnceADebtIsPaid(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := NewWork(requestsAtOnce)
		first, _ := w.Begin(t.Context(), "greedy", 0)
		second, _ := w.Begin(t.Context(), "greedy", 0)
		defer second(0)
		first(time.Second)
		var begun atomic.Int64
		for range 5 {
			go func() {
				if _, err := w.Begin(t.Context(), "greedy", 0); err == nil {
					begun.Add(1)
				}
			}()
		}
		time.Sleep(2 * time.Second)
		if begun.Load() != 2 {
			t.Errorf("%d requests of a second each began within 2 s", begun.Load())
		}
	})
}
