package traces

import (
	"cmp"
	"context"
	"encoding/json"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/gateway/ethapi/calls"
	"weft.dev/weft/internal/gateway/jsonrpc"
	"weft.dev/weft/internal/gateway/jstracer"
	"weft.dev/weft/internal/gateway/share"
	"weft.dev/weft/internal/model/entry"
)

// isScript reports whether the tracer is an object in JavaScript, and not a name.
func (c *traceConfig) isScript() bool { return strings.Contains(c.Tracer, "{") }

// traceByScript is trace for a tracer in JavaScript. Its process has the core that the run is given, so the client pays for that process's time.
func (b Replayer) traceByScript(ctx context.Context, r *replay) (trace json.RawMessage, failed error) {
	timeout, reserved := min(cmp.Or(time.Duration(r.config.Timeout), jstracer.MostTime), jstracer.MostTime), 0
	for {
		result, err := r.View.DoTraced(ctx, r.Env, func(_ *evm.Machine, env evm.Env, state evm.State) *evm.Result {
			job := &jstracer.Job{Script: r.config.Tracer, Config: r.config.TracerConfig, Origin: *r.origin, ChainID: b.ChainID, Env: env, Message: r.Message}
			noted := &notingAccounts{State: calls.Overridden{State: state, Overrides: r.Overrides}}
			if trace, failed = jstracer.Run(ctx, job, noted, timeout); len(trace) > reserved {
				if failed = share.Reserve(ctx, len(trace)-reserved); failed != nil {
					trace = nil
				}
				reserved = max(reserved, len(trace))
			}
			return &evm.Result{Aborted: trace == nil && failed == nil, Accesses: noted.accesses}
		})
		switch {
		case err != nil:
			return nil, err
		case failed == jstracer.ErrTime, failed == jstracer.ErrMemory, failed == jstracer.ErrSize:
			return nil, jsonrpc.Errorf(jsonrpc.LimitExceeded, "%v", failed)
		}
		unsure := calls.UncountedSenders(result.Accesses, r.Overrides) // the script may have asked for their nonces
		if len(unsure) == 0 {
			return trace, failed
		}
		if err := b.countNonces(ctx, r, unsure...); err != nil {
			return nil, err
		}
	}
}

// notingAccounts lists the nonces and the code that a run reads.
type notingAccounts struct {
	evm.State
	accesses []evm.Access
}

func (s *notingAccounts) Get(k entry.Key) (common.Hash, bool) {
	value, ok := s.State.Get(k)
	if ok && (k.Kind == entry.Nonce || k.Kind == entry.Code) {
		s.accesses = append(s.accesses, evm.Access{Key: k, Before: value, After: value})
	}
	return value, ok
}
