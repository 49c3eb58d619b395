package traces

import (
	"cmp"
	"context"
	"encoding/json"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/tracing"

	"weft.dev/weft/internal/evm/calltrace"
	"weft.dev/weft/internal/gateway/jsonrpc"
	"weft.dev/weft/internal/gateway/share"
	"weft.dev/weft/internal/model/protocol"
)

// mostStreamedTraceBytes is the longest string of Node.js, in which indexers hold a reply. Gas alone would allow a trace of 200 GB.
const mostStreamedTraceBytes = 512 << 20

var errStreamTooLarge = jsonrpc.Errorf(jsonrpc.LimitExceeded, `trace too large: at most %d MiB; try "onlyTopCall"`, mostStreamedTraceBytes>>20)

// isStreamable reports whether the trace of a saved transaction has failed for its size, and streamTrace may do better.
func (c *traceConfig) isStreamable(failure error) bool {
	return failure == errCallsTooLarge && c.Tracer == callTracer
}

// streamSaved keeps only a transaction's hash until its first part, since a batch may have a thousand streams that wait.
func (b Replayer) streamSaved(hash common.Hash, begin func(context.Context, *protocol.Summary) (jsonrpc.Stream, error)) jsonrpc.Stream {
	var begun jsonrpc.Stream
	return func(ctx context.Context, out []byte) ([]byte, bool, error) {
		if begun == nil {
			of, err := b.saved(ctx, hash)
			if err != nil {
				return nil, false, err
			}
			if begun, err = begin(ctx, of); err != nil {
				return nil, false, err
			}
			share.Unreserve(ctx) // the receipt, and the state of any run so far
		}
		return begun(ctx, out)
	}
}

// streamTrace streams what callTracer would make of a saved transaction. go-ethereum's tracer holds every call until the end.
// So this runs the transaction once to measure its trace, and once more for each part, of which alone it keeps the text.
func (b Replayer) streamTrace(ctx context.Context, of protocol.Summary, config *traceConfig) (jsonrpc.Stream, error) {
	if _, err := b.newTracer(&replay{config: config}); err != nil {
		return nil, jsonrpc.Errorf(jsonrpc.InvalidParams, "%v", err)
	}
	var options calltrace.Options
	_ = json.Unmarshal(config.TracerConfig, &options) // callTracer has checked them, if there are any
	run := func(ctx context.Context, begin calltrace.Writer) (w calltrace.Writer, _ error) {
		r, err := b.replayOf(ctx, &of, config)
		if err = cmp.Or(err, b.AwaitDebt(ctx), share.Reserve(ctx, begin.End-begin.Start)); err != nil {
			return w, err
		}
		err = r.observe(ctx, func() *tracing.Hooks {
			w = begin
			w.FirstLog = r.firstLog
			return w.Hooks(options)
		})
		return w, err
	}
	whole, err := run(ctx, calltrace.Writer{})
	if err != nil {
		return nil, err
	}
	if whole.Length > mostStreamedTraceBytes {
		return nil, errStreamTooLarge
	}
	start, length, failed := 0, whole.Length, whole.Failed
	return func(ctx context.Context, out []byte) ([]byte, bool, error) {
		part, err := run(ctx, calltrace.Writer{Text: out, Start: start, End: start + 2*b.PartBytes(), WillFail: failed})
		start = part.End
		return part.Text, start < length, err
	}, nil
}
