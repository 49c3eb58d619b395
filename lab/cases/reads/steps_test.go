//go:build slow

// Package reads_test shows that what clients read is whole and true, or an error.
package reads_test

import (
	"context"
	"math/big"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/rpc"
	"github.com/tidwall/gjson"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/sequencer/mover"
	"weft.dev/weft/lab/testnet"
)

type object = testnet.Object

// emitter is a contract that emits one event, whose only topic is the first word of its input.
var (
	emitter     = common.HexToAddress("0xe000000000000000000000000000000000000001")
	emitterCode = common.FromHex("5f355f5fa100") // PUSH0 CALLDATALOAD PUSH0 PUSH0 LOG1 STOP
)

var smallest = cluster.Shape{Sequencers: 1, Groups: 1, Replicas: 1}

type network struct{ *testnet.Net }

// start adds the emitter to the genesis.
func start(t *testing.T, config devnet.Config, options ...testnet.Option) *network {
	t.Helper()
	if config.Genesis == nil {
		config.Genesis = map[common.Address]cluster.Account{}
	}
	config.Genesis[emitter] = cluster.Account{Nonce: 1, Code: emitterCode}
	return &network{testnet.Start(t, config, options...)}
}

type client struct{ *testnet.Client }

func (n *network) client(gateway int) *client { return &client{n.Client(gateway)} }

// move does what "weft move" does.
func (n *network) move(operator *peers.Network, address common.Address, to entry.Group) {
	n.T.Helper()
	ctx, cancel := context.WithTimeout(n.T.Context(), time.Minute)
	defer cancel()
	request := &protocol.MoveRequest{Range: entry.Range{First: address, Last: address}, To: to}
	n.Must(mover.Request(ctx, operator, request))
	for ; ; time.Sleep(20 * time.Millisecond) {
		move, err := mover.Find(ctx, operator, request.Range)
		if n.Must(err); move == nil {
			return
		}
	}
}

// emit has the emitter emit an event with a number, and returns the receipt.
func (c *client) emit(from *testnet.Account, number int) gjson.Result {
	c.T.Helper()
	return c.Call("eth_sendRawTransactionSync", from.Sign(&emitter, common.BigToHash(big.NewInt(int64(number))).Bytes()))
}

// numbersOf returns the numbers of some of the emitter's events.
func numbersOf(events gjson.Result) (numbers []int) {
	for _, e := range events.Array() {
		if e.Get("transactionIndex").Str != "0x0" { // which is a block's opening
			numbers = append(numbers, int(testnet.Quantity(e.Get("topics.0"))))
		}
	}
	return numbers
}

// newAccount returns one whose transactions have too little gas to be heavy.
func newAccount() *testnet.Account {
	account := testnet.NewAccount()
	account.Gas = 1_000_000
	return account
}

func (n *network) subscribe(gateway int, query object) (<-chan object, *rpc.ClientSubscription) {
	socket, err := rpc.Dial(strings.Replace(n.URLs()[gateway], "http", "ws", 1))
	n.Must(err)
	n.T.Cleanup(socket.Close)
	events := make(chan object, 16)
	subscription, err := socket.EthSubscribe(n.T.Context(), events, "logs", query)
	n.Must(err)
	return events, subscription
}

// newFilters returns the IDs of so many filters of the emitter's events.
func (c *client) newFilters(count int) (ids []string) {
	for range count {
		ids = append(ids, c.Call("eth_newFilter", object{"address": emitter}).Str)
	}
	return ids
}
