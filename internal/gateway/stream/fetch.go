package stream

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"golang.org/x/sync/errgroup"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/wait"
)

// This file gets what a run needs beside its entry and its settlement.

const (
	// fetchTimeout leaves a page time to run the entries whose inputs have come.
	fetchTimeout = pageTimeout / 3
	// fetchedAtOnce bounds the entries of a page that wait for others, and the groups that one of them waits for.
	fetchedAtOnce = 32
	// hostsPatience is when history is asked too for what the hosts have not given.
	hostsPatience = 100 * time.Millisecond
)

// fetch gives entries their inputs, and puts their code in the cache. It returns those before the first that lacks an input.
// A settlement rarely lacks them: see entry.PackInputs.
func (l *Log) fetch(ctx context.Context, all []settled) (ready []settled, _ error) {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	var fetching errgroup.Group
	fetching.SetLimit(fetchedAtOnce)
	var asked sync.Map // of the hashes of code
	failures := make([]error, len(all))
	for i := range all {
		w, hasInputs := &all[i].Work, false
		if w.Inputs, hasInputs = w.Entry.UnpackInputs(all[i].note.Inputs); hasInputs && len(l.uncachedCode(w)) == 0 {
			continue
		}
		fetching.Go(func() error {
			if !hasInputs {
				if w.Inputs, failures[i] = l.fetchInputs(ctx, w.Entry); failures[i] != nil {
					return nil
				}
			}
			for _, hash := range l.uncachedCode(w) {
				if _, isAsked := asked.LoadOrStore(hash, true); !isAsked {
					_, _ = l.fetchCode(ctx, w, hash) // a run that needs it asks again
				}
			}
			return nil
		})
	}
	_ = fetching.Wait() // they return no errors
	if i := slices.IndexFunc(failures, func(err error) bool { return err != nil }); i >= 0 {
		return all[:i], failures[i]
	}
	return all, nil
}

func (l *Log) uncachedCode(w *entry.Work) (hashes []common.Hash) {
	for i, hash := range w.Inputs {
		if w.Entry.Claims[i].Kind != entry.Code || !entry.IsCodeHash(hash) {
			continue
		}
		if _, isCached := l.codes.Get(hash); !isCached {
			hashes = append(hashes, hash)
		}
	}
	return hashes
}

// fetchInputs returns a value for each claim.
func (l *Log) fetchInputs(ctx context.Context, e *entry.Entry) ([]common.Hash, error) {
	inputs, err := hedge(ctx, func(ctx context.Context) ([]common.Hash, error) { return l.readInputs(ctx, e) }, func(ctx context.Context) ([]common.Hash, error) {
		reply, err := peers.AskHistory(ctx, l.network, protocol.Inputs, &protocol.AwaitRequest{Position: e.Position})
		if err != nil {
			return nil, err
		}
		return reply.Inputs, nil
	})
	if err != nil { // which is not for good, whatever history says
		return nil, fmt.Errorf("neither hosts nor history give the inputs of position %d: %v", e.Position, err)
	}
	return inputs, nil
}

// readInputs asks the hosts for the keys that have writers.
func (l *Log) readInputs(ctx context.Context, e *entry.Entry) ([]common.Hash, error) {
	inputs, written := make([]common.Hash, len(e.Claims)), map[entry.Group][]int{}
	for i, c := range e.Claims {
		if inputs[i] = c.Value; c.Writer != 0 {
			written[c.Group] = append(written[c.Group], i)
		}
	}
	reading, ctx := errgroup.WithContext(ctx)
	reading.SetLimit(fetchedAtOnce)
	for g, claims := range written {
		request := &protocol.ReadRequest{At: e.Position - 1}
		for _, i := range claims {
			request.Keys = append(request.Keys, e.Claims[i].Key)
		}
		reading.Go(func() error {
			reply, err := peers.Ask(ctx, l.network.Hosts(g), protocol.Read, request, peers.Patience)
			for k := 0; k < len(claims) && err == nil; k++ {
				inputs[claims[k]] = reply.Values[k]
			}
			return err
		})
	}
	return inputs, reading.Wait()
}

// code waits for code until the context ends.
func (l *Log) code(ctx context.Context, w *entry.Work, hash common.Hash) ([]byte, bool) {
	if code, ok := l.codes.Get(hash); ok {
		return code, true
	}
	for {
		if code, err := l.fetchCode(ctx, w, hash); err == nil {
			return code, true
		}
		if !wait.For(ctx, retryPause) {
			return nil, false
		}
	}
}

// fetchCode also puts the code in the cache.
func (l *Log) fetchCode(ctx context.Context, w *entry.Work, hash common.Hash) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	code, err := hedge(ctx, func(ctx context.Context) ([]byte, error) { return l.network.OldCode(ctx, w, hash) }, func(ctx context.Context) ([]byte, error) {
		reply, err := peers.AskHistory(ctx, l.network, protocol.Code, &protocol.CodeRequest{Hash: hash})
		if err != nil {
			return nil, err
		}
		return reply.Code, nil
	})
	if err == nil {
		l.codes.Add(hash, code)
	}
	return code, err
}

// hedge returns the first good answer. It asks history once the hosts have failed, or are slow.
func hedge[T any](ctx context.Context, hosts, history func(context.Context) (T, error)) (T, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var ofHosts T
	var hostsErr error
	hostsEnded := make(chan struct{})
	go func() {
		defer close(hostsEnded)
		if ofHosts, hostsErr = hosts(ctx); hostsErr == nil {
			cancel()
		}
	}()
	select {
	case <-hostsEnded:
	case <-time.After(hostsPatience):
	}
	historyErr := ctx.Err()
	if historyErr == nil {
		var answer T
		if answer, historyErr = history(ctx); historyErr == nil {
			return answer, nil
		}
	}
	if <-hostsEnded; hostsErr != nil {
		return ofHosts, historyErr
	}
	return ofHosts, nil
}
