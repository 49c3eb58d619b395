package traces

import (
	"cmp"
	"context"
	"encoding/json"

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
	return failure == errCallsTooLarge && c.Tracer == "callTracer"
}

// streamTrace streams what callTracer would make of a saved transaction. go-ethereum's tracer holds every call until the end.
// So this runs the transaction once to measure its trace, and once more for each part, of which alone it keeps the text.
func (b Replayer) streamTrace(ctx context.Context, of protocol.Summary, config *traceConfig) (jsonrpc.Stream, error) {
	var options struct{ WithLog bool }
	_ = json.Unmarshal(config.TracerConfig, &options) // callTracer has checked them, if there are any
	run := func(ctx context.Context, begin calltrace.Writer) (w calltrace.Writer, _ error) {
		r, err := b.replayOf(ctx, &of, config)
		if err = cmp.Or(err, b.AwaitDebt(ctx), share.Reserve(ctx, begin.End-begin.Start)); err != nil {
			return w, err
		}
		err = r.observe(ctx, func() *tracing.Hooks {
			w = begin
			w.FirstLog = r.firstLog
			return w.Hooks(options.WithLog)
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
	start := 0
	return func(ctx context.Context, out []byte) ([]byte, bool, error) {
		part, err := run(ctx, calltrace.Writer{Text: out, Start: start, End: start + 2*b.PartBytes(), WillFail: whole.Failed})
		start = part.End
		return part.Text, start < whole.Length, err
	}, nil
}
