//go:build slow

package gateway_test

import (
	"cmp"
	"math/big"
	"slices"
	"sync"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/rpc"
	"github.com/tidwall/gjson"

	"weft.dev/weft/internal/gateway/jsonrpc"
)

// at returns the user as a client of one gateway, over HTTP. It shares no nonce with u.
func (u *user) at(gateway int) *user {
	client, err := rpc.Dial(network().URLs()[gateway])
	u.equal("dialling", err, nil)
	u.Cleanup(client.Close)
	return &user{TB: u.TB, sends: client, reads: client}
}

func TestAFilterIsPolledAtAnyGateway(t *testing.T) {
	u := newUser(t)
	coin, gateways := u.deployToken(), []*user{u.at(0), u.at(1)}
	logs := gateways[0].call("eth_newFilter", object{"address": coin, "fromBlock": "0x0"}).Str
	blocks := gateways[1].call("eth_newBlockFilter").Str
	var sent, polled, hashes []gjson.Result
	for i := range 20 {
		sent = append(sent, u.send(coin, transfer(int64(i))).Get("logs.0"))
		polled = append(polled, gateways[i%2].call("eth_getFilterChanges", logs).Array()...)
		hashes = append(hashes, gateways[i%2].call("eth_getFilterChanges", blocks).Array()...)
		u.call("eth_getBlockByNumber", "latest", false) // waits for the block's end
	}
	u.equal("the filter's logs", polled, sent)
	u.equal("all its logs", gateways[1].call("eth_getFilterLogs", logs).Array(), sent)
	for i, hash := range hashes[1:] {
		u.equal("parent", u.call("eth_getBlockByHash", hash.Str, false).Get("parentHash"), hashes[i])
	}
	u.equal("uninstalling", gateways[1].call("eth_uninstallFilter", logs), true)
	u.equal("uninstalling again", gateways[0].call("eth_uninstallFilter", logs), false)
	gateways[0].fails(jsonrpc.Failed, "filter not found", "eth_getFilterChanges", logs)
}

func TestConcurrentPollsGiveEachEventOnce(t *testing.T) {
	u := newUser(t)
	coin, gateways := u.deployToken(), []*user{u.at(0), u.at(1)}
	filter := u.call("eth_newFilter", object{"address": coin}).Str
	var sent, polled []gjson.Result
	var mu sync.Mutex
	var polls sync.WaitGroup
	for i := range int64(20) {
		sent = append(sent, u.send(coin, transfer(i)).Get("logs.0"))
		for _, gateway := range slices.Repeat(gateways, 2) {
			polls.Go(func() {
				changes, err := gateway.try("eth_getFilterChanges", filter)
				if err != nil {
					t.Error(err)
				}
				mu.Lock()
				defer mu.Unlock()
				polled = append(polled, changes.Array()...)
			})
		}
	}
	polls.Wait()
	slices.SortFunc(polled, func(a, b gjson.Result) int { return cmp.Compare(number(a.Get("position")), number(b.Get("position"))) })
	u.equal("the filter's logs", polled, sent)
}

// The gateways see the same as if the client had got the first reply. So only that reply's events are skipped, and a search still has them.
func TestAReplyThatIsLostOnItsWayCostsOnlyItsOwnEvents(t *testing.T) {
	u := newUser(t)
	coin := u.deployToken()
	filter := u.call("eth_newFilter", object{"address": coin}).Str
	lost := u.send(coin, transfer(1))
	u.call("eth_getFilterChanges", filter) // a proxy drops this one
	next := u.send(coin, transfer(2))
	u.equal("the events of the next poll", u.call("eth_getFilterChanges", filter), next.Get("logs"))
	found := u.call("eth_getLogs", object{"address": coin, "fromBlock": lost.Get("blockNumber").Str})
	u.equal("the events of a search", found.Array(), []gjson.Result{lost.Get("logs.0"), next.Get("logs.0")})
}

// emitter returns a contract, and a way to have it emit some events in one transaction.
func (u *user) emitter() (address *common.Address, emit func(events int64) (position uint64)) {
	p, loop := program.New().Op(vm.PUSH0, vm.CALLDATALOAD).Jumpdest()
	address = u.deploy(p.Op(vm.PUSH0, vm.PUSH0, vm.PUSH0, vm.LOG1).Push(1).Op(vm.SWAP1, vm.SUB, vm.DUP1).Push(loop).Op(vm.JUMPI))
	return address, func(events int64) uint64 {
		u.nonce++
		tx := &types.DynamicFeeTx{Nonce: u.nonce - 1, To: address, Data: common.BigToHash(big.NewInt(events)).Bytes(), Gas: 16_000_000}
		return number(u.call("eth_sendRawTransactionSync", u.signed(tx), 60_000).Get("position"))
	}
}

// changes tries again while the poll fails, as it may on a busy machine.
func (u *user) changes(filter string) gjson.Result {
	for range 20 {
		if changes, err := u.try("eth_getFilterChanges", filter); err == nil {
			return changes
		}
	}
	return u.call("eth_getFilterChanges", filter)
}

func TestEventsThatAPollDoesNotGiveTakeNoneOfItsRoom(t *testing.T) {
	t.Run("given already", func(t *testing.T) {
		u := newUser(t)
		address, emit := u.emitter()
		filter := u.call("eth_newFilter", object{"address": address}).Str
		emit(16_500)
		emit(1)
		first := u.changes(filter).Get("#").Int()
		u.equal("the first poll was full", first < 16_500, true)
		u.equal("the events of two polls", first+u.changes(filter).Get("#").Int(), 16_501)
	})
	t.Run("before its range", func(t *testing.T) {
		u := newUser(t)
		address, emit := u.emitter()
		from := emit(1) + 100 // further than the next five get, even with void attempts
		filter := u.call("eth_newFilter", object{"address": address, "fromBlock": object{"position": hexutil.Uint64(from)}}).Str
		for range 5 {
			emit(4000)
		}
		for emit(1) < from {
		}
		u.equal("the events of the first poll", u.changes(filter).Get("#"), 1)
	})
}

// Both polls read the same events, and one of them gets the lease. No two of these transactions fit in a reply.
func TestAPollThatAnotherHasOvertakenGoesOnToLaterEvents(t *testing.T) {
	u := newUser(t)
	address, emit := u.emitter()
	filter := u.call("eth_newFilter", object{"address": address}).Str
	sent := []uint64{emit(9000), emit(9000)}
	given := make([]gjson.Result, len(sent))
	var polls sync.WaitGroup
	for i := range given {
		gateway := u.at(i)
		polls.Go(func() { given[i] = gateway.changes(filter) })
	}
	polls.Wait()
	var positions []uint64
	for _, events := range given {
		u.equal("the events of a poll", events.Get("#"), 9000)
		positions = append(positions, number(events.Get("0.position")))
	}
	slices.Sort(positions)
	u.equal("their positions", positions, sent)
}
