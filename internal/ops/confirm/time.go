package confirm

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/health"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/platform/wait"
)

// The answer may have gone to a leader that has lost the lead since. And a leader asks only once it believes clocks that were just set.
var errStillBehind = errors.New("the log's time is still behind most sequencers' clocks")

// Time vouches for the time on this machine's clock, and returns the log's time once that has caught up with the sequencers' clocks.
// It needs no ID, since each answer carries this machine's time, and fails if the sequencers' clocks show another.
func Time(ctx context.Context, n *peers.Network) (time.Time, error) {
	var why error // a try that the context has cut short does not say
	for {
		logs, err := tryTime(ctx, n)
		if code := rpc.CodeOf(err); err == nil || code == rpc.Invalid || code == rpc.Denied {
			return logs, err
		}
		if why == nil || ctx.Err() == nil {
			why = err
		}
		if !wait.For(ctx, retryAfter) {
			return time.Time{}, why
		}
	}
}

func tryTime(ctx context.Context, n *peers.Network) (time.Time, error) {
	asked, _ := health.Questions(n.WithRole(cluster.Sequencer))
	var other error
	for _, q := range asked {
		if q.Topic != protocol.TopicTime {
			other = fmt.Errorf(`%s has a question that is not about the time: see "weft confirm"`, q.Node)
			continue
		}
		if err := try(ctx, n, q); err != nil {
			return time.Time{}, err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, tryFor)
	defer cancel()
	if err := n.UpdateNodes(ctx); err != nil { // the leader may have been added after the cluster file was made
		return time.Time{}, cmp.Or(other, err)
	}
	wait.For(ctx, 3*entry.BlockInterval) // for a block that was begun after the answer
	head, _, err := peers.AskLeader(ctx, n, protocol.Latest, new(protocol.None))
	if err != nil {
		return time.Time{}, err
	}
	if clocks := health.AskAll(n.WithRole(cluster.Sequencer), protocol.Health, new(protocol.None)); len(clocks) == 0 || health.TimeIsBehind(clocks) {
		return time.Time{}, errStillBehind
	}
	return time.Unix(int64(head.Time), 0), nil
}
