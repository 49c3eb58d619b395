package hostile

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"maps"
	"math/big"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/tidwall/gjson"

	"weft.dev/weft/internal/model/limits"
	"weft.dev/weft/internal/platform/wait"
)

const (
	// A flood has at most floodAtOnce requests open.
	floodAtOnce = 256
	floodNodes  = 7000
	floodBatch  = 1000
	floodSlots  = 60
	// A send does not wait for long, so that the gateway gets more than floodAtOnce.
	floodWaitMs = 1000
)

// A floodKind says what a flood sends, again and again.
type floodKind struct {
	contract []byte   // its init code, if it has one
	setUp    [][]byte // calls to that
	send     func(*Flood, context.Context, *Client) (gjson.Result, error)
}

var floodKinds = map[string]floodKind{
	"heavy-txs":   {contract: recoverer(), send: (*Flood).transact},
	"heavy-calls": {contract: recoverer(), send: (*Flood).call},
	"blake-txs":   {contract: blaker(), send: (*Flood).transact},
	"blake-calls": {contract: blaker(), send: (*Flood).call},
	"walk-txs":    {contract: List(), setUp: Nodes(floodNodes), send: (*Flood).transact},
	"walk-calls":  {contract: List(), setUp: Nodes(floodNodes), send: (*Flood).call},
	"slots-txs":   {contract: slotReader(), send: (*Flood).transact},
	"batches":     {send: (*Flood).transactBatch},
	"filters":     {send: (*Flood).addFilter},
}

// FloodKinds lists the kinds of flood.
func FloodKinds() []string { return slices.Sorted(maps.Keys(floodKinds)) }

// recoverer deploys a contract that checks signatures until its gas is nearly gone. Little else is as slow for its gas.
// Here and in blaker the input depends on the selector, so that no remembered output helps.
func recoverer() []byte {
	p := program.New().Mstore(slices.Concat(word(0), word(27), word(1), crypto.Keccak256(nil)), 0)
	_, again := p.Jumpdest()
	p.Push(0).Op(vm.CALLDATALOAD, vm.GAS, vm.ADD).Push(0).Op(vm.MSTORE).StaticCall(nil, 1, 0, 128, 0, 0).Op(vm.POP)
	p.Push(10_000).Op(vm.GAS, vm.GT).Push(again).Op(vm.JUMPI)
	return program.New().ReturnViaCodeCopy(p.Bytes()).Bytes()
}

// blaker deploys a contract that spends most of its gas in one call to BLAKE2F.
func blaker() []byte {
	p := program.New().Push(0).Op(vm.CALLDATALOAD).Push(64).Op(vm.MSTORE)
	p.Push(10).Push(9).Op(vm.GAS, vm.MUL, vm.DIV).Push(224).Op(vm.SHL).Push(0).Op(vm.MSTORE).StaticCall(nil, 9, 0, 213, 0, 0)
	return program.New().ReturnViaCodeCopy(p.Bytes()).Bytes()
}

// slotReader deploys a contract that reads slots which depend on the sender.
func slotReader() []byte {
	p := program.New()
	for slot := range floodSlots {
		p.Push(slot).Op(vm.CALLER, vm.ADD, vm.SLOAD, vm.POP)
	}
	return program.New().ReturnViaCodeCopy(p.Bytes()).Bytes()
}

// A Flood is one client's stream of costly requests. Each has another selector, and each transaction another sender.
type Flood struct {
	// Of the requests so far:
	Sent, Served, Errors atomic.Int64

	kind     floodKind
	clients  []*Client
	signer   types.Signer
	contract *common.Address
}

// NewFlood deploys what a kind of flood needs. A URL may hold an API key.
func NewFlood(ctx context.Context, kind string, urls []string) (*Flood, error) {
	f := &Flood{kind: floodKinds[kind]}
	if f.kind.send == nil {
		return nil, fmt.Errorf("there is no flood %q, only %v", kind, FloodKinds())
	}
	for _, url := range urls {
		f.clients = append(f.clients, Dial(url))
	}
	reply, err := f.clients[0].Call(ctx, "eth_chainId")
	if err != nil {
		return nil, err
	}
	f.signer = types.NewLondonSigner(common.HexToHash(reply.Get("result").Str).Big())
	if f.kind.contract == nil {
		return f, nil
	}
	for _, data := range append([][]byte{f.kind.contract}, f.kind.setUp...) {
		reply, err := f.clients[0].Call(ctx, "eth_sendRawTransactionSync", f.signed(data))
		if err != nil || reply.Get("result.status").Str != "0x1" {
			return nil, fmt.Errorf("setting up the flood: %v, %.200s", err, reply.Raw)
		}
		if f.contract == nil {
			f.contract = new(common.HexToAddress(reply.Get("result.contractAddress").Str))
		}
	}
	return f, nil
}

// Run sends so many requests a second, which must be more than none, to each gateway in turn, until the context ends. The gateways may have transactions left over.
func (f *Flood) Run(ctx context.Context, rate float64) {
	var requests sync.WaitGroup
	open := make(chan struct{}, floodAtOnce)
	for n, start := 0, time.Now(); ctx.Err() == nil; n++ {
		if !wait.For(ctx, time.Until(start.Add(time.Duration(float64(n)/rate*float64(time.Second))))) {
			break
		}
		select {
		case open <- struct{}{}:
		default:
			continue
		}
		f.Sent.Add(1)
		requests.Go(func() {
			defer func() { <-open }()
			if reply, err := f.kind.send(f, ctx, f.clients[n%len(f.clients)]); reply.Get("result").Exists() {
				f.Served.Add(1)
			} else if err == nil || ctx.Err() == nil {
				f.Errors.Add(1)
			}
		})
	}
	requests.Wait()
	for _, c := range f.clients {
		c.Close()
	}
}

// String sums up the flood.
func (f *Flood) String() string {
	return fmt.Sprintf("the flood sent %d requests: %d were served, and %d got an error or timed out", f.Sent.Load(), f.Served.Load(), f.Errors.Load())
}

func (f *Flood) signed(data []byte) hexutil.Bytes {
	key, _ := crypto.GenerateKey() // the system's randomness does not fail
	raw, _ := types.MustSignNewTx(key, f.signer, &types.LegacyTx{To: f.contract, Gas: limits.TxGas, GasPrice: new(big.Int), Data: data}).MarshalBinary()
	return raw
}

func selector() hexutil.Bytes { return binary.BigEndian.AppendUint32(nil, rand.Uint32()) }

func (f *Flood) transact(ctx context.Context, c *Client) (gjson.Result, error) {
	return c.Call(ctx, "eth_sendRawTransactionSync", f.signed(selector()), floodWaitMs)
}

// transactBatch sends many light transactions in one request, and returns the last one's reply.
// They cost it almost nothing: one signature fits any transaction, and makes it that of some new sender.
func (f *Flood) transactBatch(ctx context.Context, c *Client) (gjson.Result, error) {
	var model types.Transaction
	if err := model.UnmarshalBinary(f.signed(nil)); err != nil {
		return gjson.Result{}, err
	}
	v, r, s := model.RawSignatureValues()
	calls := make([][]byte, floodBatch)
	for i := range calls {
		raw, _ := types.NewTx(&types.LegacyTx{To: &common.Address{0xf1}, Gas: 100_000, Data: selector(), V: v, R: r, S: s}).MarshalBinary()
		calls[i] = Request("eth_sendRawTransactionSync", hexutil.Bytes(raw), floodWaitMs)
	}
	replies, err := c.Post(ctx, slices.Concat([]byte("["), bytes.Join(calls, []byte(",")), []byte("]")))
	return replies.Get(strconv.Itoa(floodBatch - 1)), err
}

func (f *Flood) call(ctx context.Context, c *Client) (gjson.Result, error) {
	return c.Call(ctx, "eth_call", map[string]any{"to": f.contract, "data": selector()}, "latest")
}

// addFilter makes a filter for every event, and polls it once.
func (f *Flood) addFilter(ctx context.Context, c *Client) (gjson.Result, error) {
	reply, err := c.Call(ctx, "eth_newFilter", map[string]any{})
	if id := reply.Get("result"); id.Exists() {
		return c.Call(ctx, "eth_getFilterChanges", id.Str)
	}
	return reply, err
}
