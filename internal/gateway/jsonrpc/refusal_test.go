package jsonrpc

import (
	"context"
	"encoding/json"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/rpc"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/platform/clocktest"
)

func TestGoEthereumsClientCanMatchEveryRefusal(t *testing.T) {
	if clocktest.Run(t, TestGoEthereumsClientCanMatchEveryRefusal) {
		return
	}
	deep := json.RawMessage(strings.Repeat("[", 2*maxDepth) + strings.Repeat("]", 2*maxDepth))
	for name, c := range map[string]struct {
		limits   cluster.Limits
		calls    int // 0 for one that is not in a batch
		argument any
		answered int // calls that get the code
		code     int
	}{
		"a large batch":                 {cluster.Limits{BatchCalls: 3}, 50, "a", 50, InvalidRequest},
		"a large batch, a small reply":  {cluster.Limits{BatchCalls: 3, ReplyBytes: 1000}, 50, "a", 1, InvalidRequest},
		"a deep call":                   {cluster.Limits{}, 0, deep, 1, ParseError},
		"a deep batch":                  {cluster.Limits{}, 3, deep, 3, ParseError},
		"too many values":               {cluster.Limits{RequestBytes: 100_000}, 2, make([]int, 2*fewValues), 2, LimitExceeded},
		"a large reply":                 {cluster.Limits{ReplyBytes: 1000}, 2, strings.Repeat("a", 2000), 2, LimitExceeded},
		"a large request, which closes": {cluster.Limits{RequestBytes: 1000}, 2, strings.Repeat("a", 2000), 0, 0},
	} {
		for _, scheme := range []string{"http", "ws"} {
			t.Run(name+" over "+scheme, func(t *testing.T) {
				server := clocktest.NewServer(t, newServer(t, c.limits, nil))
				client, err := clocktest.DialRPC(scheme + strings.TrimPrefix(server.URL, "http"))
				if err != nil {
					t.Fatal(err)
				}
				defer client.Close()
				ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
				defer cancel()
				batch := make([]rpc.BatchElem, max(c.calls, 1))
				for i := range batch {
					batch[i] = rpc.BatchElem{Method: "test_echo", Args: []any{c.argument}, Result: new(string)}
				}
				if c.calls == 0 {
					batch[0].Error = client.CallContext(ctx, nil, "test_echo", c.argument)
				} else if err := client.BatchCallContext(ctx, batch); (err != nil) != (c.answered == 0) || ctx.Err() != nil {
					t.Fatalf("the batch ended with %v", err)
				}
				for i, call := range batch[:c.answered] {
					if failure, ok := errors.AsType[rpc.Error](call.Error); !ok || failure.ErrorCode() != c.code {
						t.Fatalf("call %d got %v, want code %d", i, call.Error, c.code)
					}
				}
			})
		}
	}
}
