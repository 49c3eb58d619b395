package submit_test

import (
	"context"
	"errors"
	"sync"
	"testing"

	"weft.dev/weft/internal/gateway/identity"
	"weft.dev/weft/internal/gateway/txpool"
	"weft.dev/weft/internal/host"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/platform/clocktest"
)

// Group 1 is down, so its transaction waits for as long as its callers do.
func TestAllCallsOfACallerThatLeavesEnd(t *testing.T) {
	if clocktest.Run(t, TestAllCallsOfACallerThatLeavesEnd) {
		return
	}
	const calls = 2000
	ctx, _, p := start(t, nil)
	raw, stays := call(addressIn(1), nil), make(chan error, 1)
	p.Receive(ctx, raw, 0, entry.Deadline{}, func(_ txpool.Result, err error) { stays <- err })

	socket, hangUp := context.WithCancel(ctx)
	defer hangUp()
	ended := make(chan error, calls)
	for i := range calls {
		if p.Receive(socket, raw, 0, entry.Deadline{}, func(_ txpool.Result, err error) { ended <- err }); i == calls/2 {
			hangUp()
		}
	}
	for range calls {
		select {
		case err := <-ended:
			if !errors.Is(err, context.Canceled) {
				t.Fatalf("a call got %v", err)
			}
		case err := <-stays:
			t.Fatalf("another caller's call got %v", err)
		}
	}
}

// Both wait for one transaction, and so are answered in one step. The first client's answers take for ever to encode.
func TestOneClientsManyAnswersHoldUpNoOthers(t *testing.T) {
	if clocktest.Run(t, TestOneClientsManyAnswersHoldUpNoOthers) {
		return
	}
	ctx, c, p := start(t, nil)
	raw, other := call(addressIn(1), nil), make(chan struct{})
	var greedy sync.WaitGroup
	for range 100 {
		greedy.Add(1)
		p.Receive(identity.With(ctx, "192.0.2.1"), raw, 0, entry.Deadline{}, func(txpool.Result, error) {
			defer greedy.Done()
			select {
			case <-other:
			case <-ctx.Done():
			}
		})
	}
	if _, err := p.Send(identity.With(ctx, "192.0.2.1"), call(addressIn(0), nil)); err != nil { // so those have reached the pool
		t.Fatal(err)
	}
	p.Receive(identity.With(ctx, "192.0.2.2"), raw, 0, entry.Deadline{}, func(txpool.Result, error) { close(other) })
	c.Start("host-1-0", host.Run)
	if greedy.Wait(); ctx.Err() != nil {
		t.Error("the other client was not answered")
	}
}
