package ethapi

import (
	"context"
	"log/slog"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/tidwall/gjson"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/gateway/jsonrpc"
	"weft.dev/weft/internal/gateway/share"
	"weft.dev/weft/internal/gateway/txpool"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// loudPipeline ends every transaction at once, with an event of some size.
type loudPipeline struct{ eventBytes int }

func (p loudPipeline) Receive(_ context.Context, _ []byte, _ time.Duration, _ entry.Deadline, done func(txpool.Result, error)) {
	outcome := &entry.Outcome{Verdict: entry.Committed, Logs: []entry.Log{{Data: make([]byte, p.eventBytes)}}}
	done(txpool.Result{Tx: &evm.Tx{Raw: []byte{2}}, Outcome: outcome, Saved: true, IsNew: true}, nil)
}

func (p loudPipeline) ReceiveLatched(ctx context.Context, raw []byte, wait time.Duration, runBy entry.Deadline, _ *txpool.Latch, done func(txpool.Result, error)) {
	p.Receive(ctx, raw, wait, runBy, done)
}

func (loudPipeline) Grown() <-chan struct{}      { return nil }
func (loudPipeline) Pending(common.Hash) *evm.Tx { return nil }

func (loudPipeline) Unfinished(string) []txpool.Unfinished { return nil }

func (loudPipeline) GoLatest(func(*protocol.Head, error)) {}

func newSendAPI(t *testing.T, eventBytes int) jsonrpc.API {
	api, err := New(&cluster.File{}, nil, nil, loudPipeline{eventBytes}, nil, promauto.With(nil)).API()
	if err != nil {
		t.Fatal(err)
	}
	return api
}

func TestALargeReceiptCountsAsManyCalls(t *testing.T) {
	for _, method := range []string{"eth_sendRawTransaction", "eth_sendRawTransactionSync"} {
		for eventBytes, want := range map[int]int{1000: 60, 1 << 20: 1} {
			synctest.Test(t, func(t *testing.T) { // no time passes, so the client has only its burst of 64 calls
				server := jsonrpc.NewServer(newSendAPI(t, eventBytes), cluster.Limits{CallsPerSecond: 32}, slog.Default(), promauto.With(nil))
				request, served := `{"jsonrpc":"2.0","id":1,"method":"`+method+`","params":["0x02"]}`, 0
				for range 60 {
					reply := httptest.NewRecorder()
					server.ServeHTTP(reply, httptest.NewRequest("POST", "/", strings.NewReader(request)))
					if gjson.GetBytes(reply.Body.Bytes(), "result").Exists() {
						served++
					}
				}
				if served != want {
					t.Errorf("%s with events of %d bytes: %d calls were served, not %d", method, eventBytes, served, want)
				}
			})
		}
	}
}

// slowPipeline has the outcome only after its caller's time is up.
type slowPipeline struct{ loudPipeline }

func (p slowPipeline) ReceiveLatched(ctx context.Context, raw []byte, wait time.Duration, runBy entry.Deadline, _ *txpool.Latch, done func(txpool.Result, error)) {
	p.Receive(ctx, raw, wait, runBy, done)
}

func (p slowPipeline) Receive(ctx context.Context, raw []byte, wait time.Duration, runBy entry.Deadline, done func(txpool.Result, error)) {
	p.loudPipeline.Receive(ctx, raw, wait, runBy, func(result txpool.Result, _ error) {
		done(txpool.Result{Tx: result.Tx}, context.DeadlineExceeded)
		if missed := share.Missed(ctx); missed != nil {
			missed(result.Outcome)
		}
	})
}

func TestALargeReceiptThatIsMissedCountsAsManyCallsToo(t *testing.T) {
	for _, method := range []string{"eth_sendRawTransaction", "eth_sendRawTransactionSync"} {
		for eventBytes, want := range map[int]int{1000: 60, 1 << 20: 1} {
			synctest.Test(t, func(t *testing.T) {
				api, err := New(&cluster.File{}, nil, nil, slowPipeline{loudPipeline{eventBytes}}, nil, promauto.With(nil)).API()
				if err != nil {
					t.Fatal(err)
				}
				server := jsonrpc.NewServer(api, cluster.Limits{CallsPerSecond: 32}, slog.Default(), promauto.With(nil))
				request, served := `{"jsonrpc":"2.0","id":1,"method":"`+method+`","params":["0x02"]}`, 0
				for range 60 {
					reply := httptest.NewRecorder()
					server.ServeHTTP(reply, httptest.NewRequest("POST", "/", strings.NewReader(request)))
					if gjson.GetBytes(reply.Body.Bytes(), "error.code").Int() == codeUnknown {
						served++
					}
				}
				if served != want {
					t.Errorf("%s with events of %d bytes: %d calls were served, not %d", method, eventBytes, served, want)
				}
			})
		}
	}
}

type fullPipeline struct{ loudPipeline }

func (fullPipeline) Receive(_ context.Context, _ []byte, _ time.Duration, _ entry.Deadline, done func(txpool.Result, error)) {
	done(txpool.Result{Tx: new(evm.Tx), RetryAfter: time.Minute}, txpool.ErrFull)
}

func TestAShedSendIsAnsweredWellWithinItsTimeOut(t *testing.T) {
	api, err := New(&cluster.File{}, nil, nil, fullPipeline{}, nil, promauto.With(nil)).API()
	if err != nil {
		t.Fatal(err)
	}
	for params, want := range map[string]time.Duration{`["0x02"]`: longestBackoff, `["0x02",2000]`: 1600 * time.Millisecond} {
		api.Sends["eth_sendRawTransactionSync"](t.Context(), gjson.Parse(params).Array(), func(_ jsonrpc.Result, err error) {
			if failure, ok := err.(*jsonrpc.Error); !ok || failure.Backoff != want {
				t.Errorf("%s: got %#v", params, err)
			}
		})
	}
}

func TestALargeReceiptDoesNotHoldUpThePipeline(t *testing.T) {
	send := newSendAPI(t, 1<<20).Sends["eth_sendRawTransactionSync"]
	returned, answered := make(chan struct{}), make(chan bool, 1)
	send(t.Context(), gjson.Parse(`["0x02"]`).Array(), func(_ jsonrpc.Result, err error) {
		select {
		case <-returned:
			answered <- err == nil
		case <-time.After(10 * time.Second):
			answered <- false
		}
	})
	close(returned)
	if !<-answered {
		t.Error("the pipeline's own goroutine was given the receipt to encode")
	}
}
