package peers

import (
	"context"
	"errors"
	"sync"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/limits"
	"weft.dev/weft/internal/model/protocol"
)

// A witnessCall is one caller's part of a request for witnesses.
type witnessCall struct {
	wants []protocol.Want
	done  func(*protocol.WitnessReply, error)
}

// witnessCalls are those that wait for the next write to one host.
type witnessCalls struct {
	mu    sync.Mutex
	calls []witnessCall
}

// Witness keeps asking a group's hosts for witnesses. An error usually means that a key has moved, and the placement is then up to date.
// It does not block, and done must not either. The wants must not change.
//
// Calls that are prompt, which means that no host should have to wait to answer them, share one request if they would leave in the same write.
// So a busy process makes fewer requests, however many loops it has, and no call waits longer for that.
func (n *Network) Witness(ctx context.Context, group entry.Group, wants []protocol.Want, prompt bool, done func(*protocol.WitnessReply, error)) {
	hosts := n.Hosts(group)
	if !prompt || len(hosts) == 0 {
		n.askWitnesses(ctx, group, []witnessCall{{wants, done}}, len(wants), false)
		return
	}
	first := hosts[max(fastest(hosts, 0), 0)]
	gathered := &first.witnesses
	if isFirst := gathered.add(witnessCall{wants, done}); !isFirst {
		return
	}
	first.Peer.BeforeWrite(func() {
		for calls := gathered.take(); len(calls) > 0; {
			count, keys := 1, len(calls[0].wants)
			for ; count < len(calls) && keys+len(calls[count].wants) <= limits.Claims; count++ {
				keys += len(calls[count].wants)
			}
			n.askWitnesses(ctx, group, calls[:count], keys, true)
			calls = calls[count:]
		}
	})
}

func (w *witnessCalls) add(call witnessCall) (isFirst bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.calls = append(w.calls, call)
	return len(w.calls) == 1
}

func (w *witnessCalls) take() (calls []witnessCall) {
	w.mu.Lock()
	defer w.mu.Unlock()
	calls, w.calls = w.calls, nil
	return calls
}

// askWitnesses makes one request of calls that have so many keys in all.
func (n *Network) askWitnesses(ctx context.Context, group entry.Group, calls []witnessCall, keys int, prompt bool) {
	request := &protocol.WitnessRequest{Wants: calls[0].wants}
	if placed := n.Placement(); len(calls) > 1 || len(placed.Placements()) > 0 {
		request.Wants = make([]protocol.Want, 0, keys)
		for _, call := range calls {
			request.Wants = append(request.Wants, call.wants...)
		}
		for i := 0; len(placed.Placements()) > 0 && i < keys; i++ { // a host that has not yet heard of a move is to wait for it
			want := &request.Wants[i]
			_, since := placed.At(want.Key.Address, entry.Forever)
			want.After = max(want.After, since)
		}
	}
	q := &question[protocol.WitnessRequest, protocol.WitnessReply]{ctx: ctx, method: protocol.Witness, request: request, patience: Patience, isPrompt: prompt}
	q.done = func(got *protocol.WitnessReply, err error) {
		if err == nil && len(got.Witnesses) != keys {
			err = errors.New("a host gave the wrong number of witnesses")
		}
		if err != nil {
			n.GoLatest(func(*protocol.Head, error) {
				for _, call := range calls {
					call.done(nil, err)
				}
			})
			return
		}
		rest := got.Witnesses
		for _, call := range calls {
			call.done(&protocol.WitnessReply{Witnesses: rest[:len(call.wants)], Watermark: got.Watermark}, nil)
			rest = rest[len(call.wants):]
		}
	}
	q.start(n.Hosts(group))
}
