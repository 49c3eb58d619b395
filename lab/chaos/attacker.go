package chaos

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/tidwall/gjson"

	"weft.dev/weft/internal/gateway/jsonrpc"
	"weft.dev/weft/internal/model/limits"
	"weft.dev/weft/internal/platform/wait"
	"weft.dev/weft/lab/checker"
	"weft.dev/weft/lab/hostile"
)

const (
	// servedWithin is how long anybody else may wait for a receipt or a read while the attacker is all that is wrong.
	servedWithin = 5 * time.Second
	// attackWait is how long the attacker waits for one answer before it asks again.
	attackWait = 15 * time.Second
)

// An attacker is the hostile client. It draws from the table of abuses, one after another, all
// through the faults. Then it goes through the whole table on the healed network, while bystanders must be served.
//
// Its transactions are in the record, so the oracle judges their receipts. It judges all other answers itself.
type attacker struct {
	*load
	gateways []*hostile.Client
	targets

	drawing  sync.WaitGroup
	stopping atomic.Bool

	mu       sync.Mutex
	failures []error
}

func newAttacker(ctx context.Context, l *load, urls []string) (*attacker, error) {
	a := &attacker{load: l}
	for _, url := range urls {
		a.gateways = append(a.gateways, hostile.Dial(url))
	}
	return a, a.deployTargets(ctx)
}

func (a *attacker) failf(format string, args ...any) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.failures = append(a.failures, fmt.Errorf(format, args...))
}

func (a *attacker) start() {
	a.drawing.Go(func() {
		r := rand.New(rand.NewPCG(a.plan.Seed, 108))
		for !a.stopping.Load() && wait.For(a.ctx, between(r, 0, 200)) {
			a.carryOut(a.ctx, pick(r, abuses), r)
		}
	})
}

// finish is called once the faults have healed, and the other clients are still at work.
func (a *attacker) finish() error {
	healed := checker.Now()
	a.stopping.Store(true)
	// What the faults held up is not the attacker's doing. If it never ends, the run fails for that.
	for end := time.Now().Add(patience); a.waitingSince(healed) && time.Now().Before(end) && wait.For(a.ctx, askAgain); {
	}
	watching, stop := context.WithCancel(a.ctx)
	var bystanders sync.WaitGroup
	bystanders.Go(func() { a.watch(watching) })
	a.drawing.Wait()
	r := rand.New(rand.NewPCG(a.plan.Seed, 109))
	for _, i := range r.Perm(len(abuses)) {
		if !a.carryOut(a.ctx, abuses[i], r) {
			break
		}
	}
	stop()
	bystanders.Wait()
	for _, gateway := range a.gateways {
		gateway.Close()
	}
	return errors.Join(a.failures[:min(len(a.failures), 10)]...)
}

// carryOut reports whether the abuse came to an end.
func (a *attacker) carryOut(ctx context.Context, b abuse, r *rand.Rand) bool {
	ctx, cancel := context.WithTimeout(ctx, 2*patience)
	defer cancel()
	if err := b.do(ctx, a, rand.New(rand.NewPCG(r.Uint64(), 0))); err != nil {
		a.failf("the hostile client, with %s: %w", b.name, err)
	}
	return ctx.Err() == nil
}

// watch has bystanders send and read through every gateway. Each gets one try.
func (a *attacker) watch(ctx context.Context) {
	var calls sync.WaitGroup
	defer calls.Wait()
	demand := func(call *checker.Call) {
		if !call.Found() && a.ctx.Err() == nil {
			a.failf("the hostile client kept a bystander from being served: %v: %s", call, call.Error)
		}
	}
	for i := 0; wait.For(ctx, 50*time.Millisecond); i++ {
		gateway, k := i%len(a.gateways), a.knots[i/len(a.gateways)%len(a.knots)]
		calls.Go(func() { demand(a.send(a.ctx, gateway, a.sign(a.stir(k)), servedWithin)) })
		calls.Go(func() {
			demand(a.call(a.ctx, gateway, servedWithin, "eth_call", map[string]any{"to": k, "data": hexutil.Bytes(knot().Call("digest"))}, "latest"))
		})
		calls.Go(func() {
			filter := a.call(a.ctx, gateway, servedWithin, "eth_newBlockFilter")
			if demand(filter); filter.Found() {
				demand(a.call(a.ctx, gateway, servedWithin, "eth_uninstallFilter", filter.Result))
			}
		})
	}
}

// An ending is what came of a transaction or call: one of these two, or else the text of its error.
type ending = string

const (
	succeeds ending = "success"
	fails    ending = "a receipt with status 0"
)

func expect(got ending, err error, want ...ending) error {
	if err == nil && !slices.ContainsFunc(want, func(w ending) bool { return strings.Contains(got, w) }) {
		err = fmt.Errorf("got %.200q, want %q", got, want)
	}
	return err
}

// transact sends a transaction until it has a receipt, or is refused for good. It
// polls for the receipt, which tells the checker that P5 promises it no speed.
func (a *attacker) transact(ctx context.Context, raw hexutil.Bytes) (ending, error) {
	hash := crypto.Keccak256Hash(raw)
	a.learn(hash, unknown)
	for saved, last := false, new(checker.Call); ; {
		if !saved {
			last = a.recorded(ctx, "eth_sendRawTransaction", raw)
			if saved = last.Found(); last.Code == jsonrpc.Failed && !strings.Contains(last.Error, "nonce") {
				return last.Error, nil
			}
		}
		if saved {
			if last = a.recorded(ctx, "eth_getTransactionReceipt", hash); last.Found() {
				a.learn(hash, confirmed)
				return map[string]ending{"0x1": succeeds, "0x0": fails}[gjson.GetBytes(last.Result, "status").Str], nil
			}
		}
		if !wait.For(ctx, askAgain) {
			return "", fmt.Errorf("%v never ended: %v: %s", hash, last, last.Error)
		}
	}
}

// recorded makes one call, and adds it to the record.
func (a *attacker) recorded(ctx context.Context, method string, param any) *checker.Call {
	ctx, cancel := context.WithTimeout(ctx, attackWait)
	defer cancel()
	encoded, _ := json.Marshal(param) // a hash or bytes
	call := &checker.Call{Gateway: a.any(), Start: checker.Now(), Method: method, Params: []json.RawMessage{encoded}}
	reply, err := a.gateways[call.Gateway].Call(ctx, method, param)
	if failure := reply.Get("error"); err != nil {
		call.Error = err.Error()
	} else if failure.Exists() {
		call.Code, call.Error = int(failure.Get("code").Int()), failure.Get("message").Str
	} else {
		call.Result = json.RawMessage(reply.Get("result").Raw)
	}
	a.keep(call)
	return call
}

// ask posts a request until it has one of the endings. While nodes fail, any other may be right too.
func (a *attacker) ask(ctx context.Context, request []byte, want ...ending) error {
	for {
		calm := a.stopping.Load()
		got, err := a.askOnce(ctx, request)
		// It may have used up its own share, and a gateway that turns a request away may hang up before it is all sent.
		again := !calm || err != nil || strings.Contains(got, "try again")
		if err = expect(got, err, want...); err == nil || !again || !wait.For(ctx, askAgain) {
			return err
		}
	}
}

func (a *attacker) askOnce(ctx context.Context, request []byte) (ending, error) {
	ctx, cancel := context.WithTimeout(ctx, attackWait)
	defer cancel()
	reply, err := a.gateways[a.any()].Post(ctx, request)
	if reply.IsArray() {
		reply = reply.Get("#(error)")
	}
	if failure := reply.Get("error.message"); failure.Exists() {
		return failure.Str, err
	}
	return succeeds, err
}

// simulate makes a call, and has it traced by one of the tracers.
func (a *attacker) simulate(ctx context.Context, r *rand.Rand, to *common.Address, data hexutil.Bytes, want ending) error {
	call := map[string]any{"to": to, "data": data, "gas": hexutil.Uint64(limits.TxGas)}
	tracer := map[string]any{"tracer": pick(r, []string{"", "callTracer", "flatCallTracer", "4byteTracer"})}
	traced := []ending{succeeds, "trace too large"}
	if want == tooMuchCode || want == tooMuchInitCode { // these have no calls to show
		traced = []ending{want}
	}
	return errors.Join(
		a.ask(ctx, hostile.Request("eth_call", call, "latest"), want),
		a.ask(ctx, hostile.Request("debug_traceCall", call, "latest", tracer), traced...),
	)
}
