package forerunner

import (
	"context"
	"errors"
	"time"

	"weft.dev/weft/internal/forerunner/ahead"
	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/loop"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/wait"
)

const (
	// Another relay is asked too once the first has taken several times as long as it last did. Even an idle log has a batch for each block.
	patienceFactor  = 4
	longestPatience = 3 * entry.BlockInterval
	// The loop may have batchesAhead to take before more are decoded.
	batchesAhead = 16
	retryPause   = 100 * time.Millisecond
)

// follow gives the log to the core, from its newest batch on, until the context ends or the log has rules that this binary does not know.
func (f *forerunner) follow(ctx context.Context) error {
	for ; ctx.Err() == nil; wait.For(ctx, retryPause) {
		head, err := f.env.Network.Latest(ctx)
		if err == nil {
			err = f.tail(ctx, ahead.CursorAt(head.Seq))
		}
		if errors.Is(err, compat.ErrUnknown) {
			return err
		} else if err != nil && ctx.Err() == nil {
			f.env.Log.Warn("the forerunner goes on from the end of the log", "why", err)
		}
	}
	return nil
}

// A page is a relay's answer.
type page struct {
	*protocol.TailReply
	took time.Duration
	err  error
}

// tail fetches each page while the one before is decoded. It returns nil once no relay has news, since the log may then have gone back.
func (f *forerunner) tail(ctx context.Context, cursor *ahead.Cursor) error {
	pages, untaken := make(chan page, 1), make(chan struct{}, batchesAhead)
	fetch := func(patience time.Duration) {
		asked := loop.Now()
		peers.Go(ctx, f.env.Network.Relays(), protocol.Tail, &protocol.TailRequest{After: cursor.After}, patience, func(reply *protocol.TailReply, err error) {
			pages <- page{reply, loop.Now() - asked, err}
		})
	}
	for fetch(longestPatience); ; {
		var p page
		select {
		case p = <-pages:
		case <-ctx.Done():
			return nil
		}
		if p.err != nil || len(p.Batches) == 0 {
			return p.err
		}
		cursor.Advance(loop.Now(), len(p.Batches), p.End)
		fetch(min(max(patienceFactor*p.took, peers.Patience), longestPatience))
		for _, compressed := range p.Batches {
			b, err := f.decode(compressed)
			if err != nil {
				return err
			}
			untaken <- struct{}{}
			f.Post(func() {
				f.core.Take(b)
				<-untaken
			})
		}
	}
}

func (f *forerunner) decode(compressed entry.CompressedBatch) (*ahead.Batch, error) {
	packed, err := compressed.Parse()
	if err != nil {
		return nil, err
	}
	return ahead.Decode(packed, f.codes)
}
