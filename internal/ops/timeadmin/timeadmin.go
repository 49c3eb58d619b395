// Package timeadmin gives the sequencers the operator's word that their clocks are right. Without it the log's time
// takes no forward jump that their monotonic clocks can't confirm: see package sequencer/clock.
package timeadmin

import (
	"context"
	"errors"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/health"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/platform/wait"
)

const (
	// Each try tells the time anew, so it must be short.
	tryFor     = 2 * time.Second
	retryAfter = 500 * time.Millisecond
	// Patience is enough for Confirm. A sequencer believes its clock only 30 s after that was set.
	Patience = time.Minute
)

// The word may have gone to a leader that has lost the lead since, or that still went by the clocks as they were before they were set.
var errStillBehind = errors.New("the log's time is still behind most sequencers' clocks")

// Confirm vouches for the time on this machine's clock, and returns the log's time once that has caught up with the sequencers' clocks.
// It fails if the sequencers' clocks show another time.
func Confirm(ctx context.Context, n *peers.Network) (time.Time, error) {
	for {
		logs, err := try(ctx, n)
		switch code := rpc.CodeOf(err); {
		case err == nil:
			return logs, nil
		case ctx.Err() != nil, code == rpc.Invalid, code == rpc.Denied:
			return time.Time{}, err
		}
		wait.For(ctx, retryAfter)
	}
}

func try(ctx context.Context, n *peers.Network) (time.Time, error) {
	ctx, cancel := context.WithTimeout(ctx, tryFor)
	defer cancel()
	if err := giveWord(ctx, n); err != nil {
		return time.Time{}, err
	}
	wait.For(ctx, 3*entry.BlockInterval) // for a block that was begun after the word
	head, _, err := peers.AskLeader(ctx, n, protocol.Latest, new(protocol.None))
	if err != nil {
		return time.Time{}, err
	}
	if clocks := health.AskAll(n.WithRole(cluster.Sequencer), protocol.Health, new(protocol.None)); len(clocks) == 0 || health.TimeIsBehind(clocks) {
		return time.Time{}, errStillBehind
	}
	return time.Unix(int64(head.Time), 0), nil
}

func giveWord(ctx context.Context, n *peers.Network) error {
	_, _, err := peers.AskLeader(ctx, n, protocol.ConfirmTime, &protocol.TimeConfirmation{WallMs: time.Now().UnixMilli()})
	return err
}

// Follow has the log follow this machine's clock until the context ends. It is for a network that runs on this machine alone.
func Follow(ctx context.Context, clusterFile string) {
	for ctx.Err() == nil {
		if n, err := node.Dial(clusterFile); err == nil {
			for giveWordSoon(ctx, n) == nil && wait.For(ctx, retryAfter) {
			}
			n.Close() // the sequencers or the operator's certificate may have been replaced
		}
		wait.For(ctx, retryAfter/5)
	}
}

func giveWordSoon(ctx context.Context, n *peers.Network) error {
	ctx, cancel := context.WithTimeout(ctx, tryFor)
	defer cancel()
	return giveWord(ctx, n)
}
