package gateway_test

import (
	"cmp"
	"slices"
	"sync"
	"testing"

	"github.com/ethereum/go-ethereum/rpc"
	"github.com/tidwall/gjson"

	"weft.dev/weft/internal/gateway/jsonrpc"
	"weft.dev/weft/lab/known"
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

// The gateways see the same as if the client had got the first reply.
func TestTheEventsOfAReplyThatWasLostOnItsWayComeAgain(t *testing.T) {
	known.Bug(t, 86)
	u := newUser(t)
	coin := u.deployToken()
	filter := u.call("eth_newFilter", object{"address": coin}).Str
	u.send(coin, transfer(1))
	u.call("eth_getFilterChanges", filter) // a proxy drops this one
	u.equal("the events of the next poll", u.call("eth_getFilterChanges", filter).Get("#"), 1)
}
