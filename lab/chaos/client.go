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

	"weft.dev/weft/internal/platform/wait"
	"weft.dev/weft/lab/bench/pipe"
	"weft.dev/weft/lab/checker"
)

const (
	sendWait = 2 * time.Second // then it is sent again, perhaps to another gateway
	readWait = 4 * time.Second
	askAgain = 150 * time.Millisecond
)

// A client calls gateways, and keeps each call with its answer.
type client struct {
	gateways []*pipe.Client
	position atomic.Uint64 // the highest in any receipt
	waiting  sync.Map      // a *checker.Time for each call of insist

	mu    sync.Mutex
	calls []*checker.Call
	sent  map[common.Hash]status
}

// A status is the most that has been heard of a transaction.
type status uint8

const (
	unknown status = iota // or refused
	saved
	confirmed
)

func (c *client) learn(hash common.Hash, s status) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.sent[hash] = max(c.sent[hash], s)
}

func (c *client) hashes(statuses ...status) (hashes []common.Hash) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for hash, s := range c.sent {
		if slices.Contains(statuses, s) {
			hashes = append(hashes, hash)
		}
	}
	return hashes
}

func dial(ctx context.Context, urls []string) (*client, error) {
	c := &client{sent: map[common.Hash]status{}}
	for _, url := range urls {
		gateway, err := pipe.Dial(ctx, []string{url}, 1)
		if err != nil {
			c.close()
			return nil, err
		}
		c.gateways = append(c.gateways, gateway)
	}
	return c, nil
}

func (c *client) close() {
	for _, gateway := range c.gateways {
		gateway.Close()
	}
}

func (c *client) any() int { return rand.IntN(len(c.gateways)) }

// call makes one request.
func (c *client) call(ctx context.Context, gateway int, wait time.Duration, method string, args ...any) *checker.Call {
	call := &checker.Call{Gateway: gateway, Method: method, Params: []json.RawMessage{}}
	for _, arg := range args {
		param, _ := json.Marshal(arg) // they are all plain values
		call.Params = append(call.Params, param)
	}
	params, _ := json.Marshal(call.Params)
	type answer struct {
		result []byte
		err    error
	}
	answers := make(chan answer, 1)
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	call.Start = checker.Now()
	c.gateways[gateway].Go(method, params, func(result []byte, err error) { answers <- answer{slices.Clone(result), err} })
	var a answer
	select {
	case a = <-answers:
	case <-ctx.Done():
		a.err = ctx.Err()
	}
	if failure, ok := errors.AsType[*pipe.Error](a.err); ok {
		call.Code, call.Error = failure.Code, failure.Message
	} else if call.Result = a.result; a.err != nil {
		call.Error = a.err.Error()
	}
	c.keep(call)
	return call
}

// keep adds a call that has just ended to the record.
func (c *client) keep(call *checker.Call) {
	c.mu.Lock()
	defer c.mu.Unlock()
	call.End, c.calls = checker.Now(), append(c.calls, call)
}

// read asks any gateway, once.
func (c *client) read(ctx context.Context, method string, args ...any) *checker.Call {
	return c.call(ctx, c.any(), readWait, method, args...)
}

// CallContext asks until it gets a result.
func (c *client) CallContext(ctx context.Context, result any, method string, args ...any) error {
	for {
		call := c.read(ctx, method, args...)
		if call.Error == "" {
			return json.Unmarshal(call.Result, result)
		}
		if !wait.For(ctx, askAgain) {
			return fmt.Errorf("%v: %s", call, call.Error)
		}
	}
}

// send submits a transaction once, and lets the gateway wait that long for its receipt.
func (c *client) send(ctx context.Context, gateway int, raw hexutil.Bytes, wait time.Duration) *checker.Call {
	call := c.call(ctx, gateway, wait+sendWait/4, "eth_sendRawTransactionSync", raw, wait.Milliseconds())
	heard := unknown
	if call.Found() {
		heard = confirmed
	} else if strings.Contains(call.Error, "is saved") {
		heard = saved
	}
	c.learn(crypto.Keccak256Hash(raw), heard)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.position.Store(max(c.position.Load(), positionOf(call)))
	return call
}

// positionOf returns that of a call's receipt, or zero if there is none.
func positionOf(call *checker.Call) uint64 {
	position, _ := hexutil.DecodeUint64(gjson.GetBytes(call.Result, "position").Str)
	return position
}

// insist sends a transaction until it has a receipt, or its nonce is another's. It returns the position, or zero.
func (c *client) insist(ctx context.Context, gateway int, raw []byte) (position uint64) {
	since := new(checker.Now())
	c.waiting.Store(since, nil)
	defer c.waiting.Delete(since)
	for {
		call := c.send(ctx, gateway, raw, sendWait)
		if call.Found() || strings.Contains(call.Error, "nonce too low") && call.Refused() || !wait.For(ctx, askAgain) {
			return positionOf(call)
		}
		gateway = c.any()
	}
}

// waitingSince reports whether a transaction from before that time still lacks its receipt.
func (c *client) waitingSince(t checker.Time) bool {
	for since := range c.waiting.Range {
		if *since.(*checker.Time) < t {
			return true
		}
	}
	return false
}
