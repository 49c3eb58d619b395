package peers

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/limits"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/platform/rpc/rpctest"
)

func TestPromptCallsShareRequestsAndEachGetsItsOwnWitnesses(t *testing.T) {
	if clocktest.Run(t, TestPromptCallsShareRequestsAndEachGetsItsOwnWitnesses) {
		return
	}
	const never = entry.Forever // the host waits for this position until the test ends
	authority, server := rpctest.NewAuthority(t), new(rpc.Server)
	var requests atomic.Int32
	protocol.Witness.HandleInline(server, func(_ context.Context, request *protocol.WitnessRequest, reply func(*protocol.WitnessReply, error)) {
		answer := new(protocol.WitnessReply)
		for _, want := range request.Wants {
			if answer.Witnesses = append(answer.Witnesses, entry.Witness{AsOf: want.After}); want.After == never {
				return
			}
		}
		if requests.Add(1); len(request.Wants) > limits.Claims {
			t.Errorf("a request has %d keys", len(request.Wants))
		}
		reply(answer, nil)
	})
	addr, _ := authority.Serve(server, "host", cluster.Host)
	file := &cluster.File{Groups: 1, Nodes: []cluster.Node{{Name: "host", Role: cluster.Host, Addr: addr}}}
	n := New(file, "gateway", authority.Config("gateway", cluster.Gateway)).Over(clocktest.Sockets())
	defer n.Close()

	var open sync.WaitGroup
	var last entry.Position
	ask := func(keys int) {
		wants := make([]protocol.Want, keys)
		for i := range wants {
			last++
			wants[i].After = last
		}
		open.Add(1)
		n.Witness(t.Context(), 0, wants, true, func(reply *protocol.WitnessReply, err error) {
			defer open.Done()
			if err != nil || len(reply.Witnesses) != keys || reply.Witnesses[0].AsOf != wants[0].After {
				t.Errorf("the call from %d did not get its %d witnesses: %v", wants[0].After, keys, err)
			}
		})
	}
	ask(1) // without a connection
	open.Wait()
	const calls = 10_000
	for i := range calls {
		if ask(1 + i%3); i%(calls/5) == 0 {
			ask(limits.Claims)
			n.Witness(t.Context(), 0, []protocol.Want{{After: never}}, false, func(*protocol.WitnessReply, error) {})
		}
	}
	if open.Wait(); requests.Load() >= calls {
		t.Errorf("%d calls made %d requests", calls, requests.Load())
	}
}
