package ethapi

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/tidwall/gjson"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/gateway/jsonrpc"
	"weft.dev/weft/internal/gateway/txpool"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// refusingPipeline notes a send's deadline, and ends it with an error.
type refusingPipeline struct {
	loudPipeline
	err   error
	runBy entry.Deadline
}

func (p *refusingPipeline) Receive(_ context.Context, _ []byte, _ time.Duration, runBy entry.Deadline, done func(txpool.Result, error)) {
	p.runBy = runBy
	done(txpool.Result{Tx: new(evm.Tx)}, p.err)
}

func (p *refusingPipeline) ReceiveLatched(ctx context.Context, raw []byte, wait time.Duration, runBy entry.Deadline, _ *txpool.Latch, done func(txpool.Result, error)) {
	p.Receive(ctx, raw, wait, runBy, done)
}

// sendBothWays returns the words of the two methods that take conditions.
func (p *refusingPipeline) sendBothWays(t *testing.T, conditions string) (words []string) {
	api, err := New(&cluster.File{}, nil, nil, p, nil, promauto.With(nil)).API()
	if err != nil {
		t.Fatal(err)
	}
	for method, params := range map[string]string{"eth_sendRawTransactionConditional": `["0x02",`, "eth_sendRawTransactionSync": `["0x02",null,`} {
		api.Sends[method](t.Context(), gjson.Parse(params+conditions+"]").Array(), func(_ jsonrpc.Result, err error) { words = append(words, err.Error()) })
	}
	return words
}

func TestConditionsAreEnforcedOrRefused(t *testing.T) {
	for conditions, want := range map[string]any{
		`{"timestampMax":"0x10"}`:                    entry.Deadline{Time: 17},
		`{"timestampMax":16,"blockNumberMax":"0x0"}`: entry.Deadline{Time: 17, Block: 1},
		`{"blockNumberMax":"0xffffffffffffffff"}`:    entry.Deadline{},
		`{"knownAccounts":{},"timestampMin":null}`:   entry.Deadline{},
		`{"knownAccounts":{"0x01":"0x02"}}`:          `"knownAccounts" is not supported`,
		`{"timestampMin":"0x1"}`:                     `"timestampMin" is not supported`,
		`{"timestampmax":"0x1"}`:                     `"timestampmax" is not supported`,
		`{"timestampMax":1800000000000}`:             "milliseconds",
		`{"timestampMax":1800000000000000}`:          "is in seconds",
		`{"timestampMax":1800000000000000000}`:       "is in seconds",
		`{"timestampMax":9999999999}`:                entry.Deadline{Time: 1e10},
		`{"timestampMax":"0xffffffffffffffff"}`:      entry.Deadline{},
		`{"timestampMax":-1}`:                        "whole number",
		`{"timestampMax":1.5}`:                       "whole number",
		`{"timestampMax":""}`:                        "whole number",
		`{"blockNumberMax":"0x10000000000000000"}`:   "whole number",
		`17`: "want an object",
	} {
		p := &refusingPipeline{err: &protocol.Refusal{Message: "it was sent"}}
		for _, words := range p.sendBothWays(t, conditions) {
			if text, isError := want.(string); isError && !strings.Contains(words, text) || !isError && (p.runBy != want || !strings.Contains(words, "it was sent")) {
				t.Errorf("%s: got %q and %+v, want %v", conditions, words, p.runBy, want)
			}
		}
	}
}

func TestEachRefusalSaysWhetherItIsFinal(t *testing.T) {
	for refusal, want := range map[error]string{
		txpool.Invalid{Err: errors.New("no signature")}: "(final)",
		protocol.RefuseUsedNonce([20]byte{}, 1, 2):      "(final)",
		protocol.RefuseExpired(new(protocol.Head)):      "(final for this deadline)",
		protocol.RefuseReplaced([32]byte{}):             "(not final)",
		protocol.RefuseFull():                           "(not final)",
		&protocol.Refusal{Gap: true}:                    "(not final)",
	} {
		for _, words := range (&refusingPipeline{err: refusal}).sendBothWays(t, "{}") {
			if words != refusal.Error()+" "+want {
				t.Errorf("got %q, want it to end with %q", words, want)
			}
		}
	}
}
