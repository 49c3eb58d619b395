package submit_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"weft.dev/weft/internal/attempt/remote"
	"weft.dev/weft/internal/gateway/submit"
	"weft.dev/weft/internal/gateway/txpool"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/platform/wait"
	"weft.dev/weft/internal/sequencer"
)

// Neither gateway has room for the transaction, and each always has a copy when the other would refuse its own.
func TestAClientThatResendsAtTwoFullGatewaysIsRefused(t *testing.T) {
	if clocktest.Run(t, TestAClientThatResendsAtTwoFullGatewaysIsRefused) {
		return
	}
	c := nodetest.New(t, cluster.Shape{Groups: 2, Gateways: 2})
	c.File.Limits.Waiting = 1
	c.StartAll(cluster.Sequencer, remote.WithReruns(sequencer.Run))
	gateways := []*submit.Pipeline{startGateway(c), startGatewayNamed(c, "gateway-1")}
	for _, p := range gateways {
		for range 100 { // no host runs, so those that get room keep it
			p.Receive(t.Context(), call(addressIn(0), nil), 0, entry.Deadline{}, func(txpool.Result, error) {})
		}
	}
	time.Sleep(10 * time.Second)
	isRefusal := func(err error) bool { _, ok := errors.AsType[*protocol.Refusal](err); return ok }
	for _, p := range gateways {
		if _, err := p.Send(t.Context(), call(addressIn(0), nil)); !isRefusal(err) {
			t.Fatalf("setting up: a single copy got %v", err)
		}
	}

	ctx, cancel := context.WithTimeout(t.Context(), 45*time.Second)
	defer cancel()
	raw, answers := call(addressIn(0), nil), make(chan error, 1000)
	for _, p := range gateways {
		go func() {
			for ok := true; ok; ok = wait.For(ctx, 200*time.Millisecond) {
				if _, err := p.Send(ctx, raw); ctx.Err() == nil {
					answers <- err
				}
			}
		}()
		time.Sleep(600 * time.Millisecond)
	}
	var last error
	for n := 0; !isRefusal(last); n++ {
		select {
		case last = <-answers:
		case <-ctx.Done():
			t.Fatalf("it was never refused, in %d answers. The last: %v", n, last)
		}
	}
}
