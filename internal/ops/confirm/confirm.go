// Package confirm gives nodes the operator's answers to their questions: see node.Env.Ask.
package confirm

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/health"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/platform/wait"
)

const (
	// Each try tells the time anew, so it must be short.
	tryFor     = 2 * time.Second
	retryAfter = 500 * time.Millisecond
	// Patience is enough for Time. A sequencer believes its clock only 30 s after that was set.
	Patience = time.Minute
)

// ErrNotAsked means that an answer came too late to count.
var ErrNotAsked = errors.New(`the node no longer asks that question: "weft confirm" lists those that are open`)

// Find returns the questions with some IDs. It fails unless all are open.
func Find(asked []health.Question, ids []string) (found []health.Question, _ error) {
	for _, id := range ids {
		i := slices.IndexFunc(asked, func(q health.Question) bool { return q.ID == id })
		if i < 0 {
			return nil, fmt.Errorf(`no node that answers asks question %q, so nothing was confirmed. It may have been settled, or replaced by another: "weft confirm" lists those that are open`, id)
		}
		if !slices.Contains(found, asked[i]) {
			found = append(found, asked[i])
		}
	}
	return found, nil
}

// Answer says "yes" to a question. It tries again until the node takes or refuses that.
func Answer(ctx context.Context, n *peers.Network, q health.Question) error {
	for {
		err := try(ctx, n, q)
		if err == nil || isRefusal(err) || !wait.For(ctx, retryAfter) {
			return err
		}
	}
}

func isRefusal(err error) bool {
	code := rpc.CodeOf(err)
	return code == rpc.Invalid || code == rpc.Denied || errors.Is(err, ErrNotAsked)
}

func try(ctx context.Context, n *peers.Network, q health.Question) error {
	asker := n.Member(q.Node)
	if asker == nil {
		return ErrNotAsked
	}
	ctx, cancel := context.WithTimeout(ctx, tryFor)
	defer cancel()
	reply, err := protocol.Confirm.Call(ctx, asker.Peer, &protocol.Answer{ID: q.ID, WallMs: time.Now().UnixMilli()})
	if err == nil && !reply.Taken {
		return ErrNotAsked
	}
	return err
}
