//go:build slow

package gateway_test

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/rpc"
	"github.com/tidwall/gjson"

	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/lab/bench"
	"weft.dev/weft/lab/hostile"
)

func TestSubscribersHearEveryEventOfALoad(t *testing.T) {
	config := bench.Defaults()
	config.RPC, config.StateChecks = network().URLs(), 100
	config.Load.Rate, config.Load.Duration, config.Load.Senders, config.Load.Contracts = 200, 2*time.Second, 100, 100
	config.Subscribers.Count = 2000
	report, err := bench.Run(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	if heard := report.Heard; report.Mismatches.Count > 0 || heard.Closed > 0 || heard.Matched < 50 {
		t.Errorf("%+v; %v", heard, report.Mismatches.First)
	}
}

func TestASubscriptionGetsLargeEventsInPages(t *testing.T) {
	u := newUser(t)
	logs := make(chan json.RawMessage, 1000)
	_, err := u.reads.EthSubscribe(t.Context(), logs, "logs", object{})
	u.equal("subscribing", err, nil)
	// One contract emits them all at once, so that they take its host several pages.
	emitter := u.create(program.New().ReturnViaCodeCopy(hostile.Log(1, 1<<19)).Bytes())
	sends := make([]rpc.BatchElem, 12)
	for i := range sends {
		sends[i] = rpc.BatchElem{Method: "eth_sendRawTransaction", Args: []any{u.greedy(emitter, nil)}, Result: new(string)}
	}
	u.equal("sending", u.sends.BatchCall(sends), nil)
	for _, send := range sends {
		log := gjson.ParseBytes(receive(t, logs))
		for log.Get("transactionIndex").Str == "0x0" { // it opens a block
			log = gjson.ParseBytes(receive(t, logs))
		}
		u.equal("the next event's transaction", log.Get("transactionHash"), *send.Result.(*string))
	}
}

func TestASubscriptionGoesOnWhileAGroupIsDown(t *testing.T) {
	u := newUser(t)
	stuck, healthy := u.deployToken(), u.deployToken()
	group := u.call("weft_groupOf", stuck).Int()
	for u.call("weft_groupOf", healthy).Int() == group {
		healthy = u.deployToken()
	}
	logs := make(chan json.RawMessage, 100)
	_, err := u.reads.EthSubscribe(t.Context(), logs, "logs", object{"topics": []any{nil, common.BytesToHash(u.address[:])}})
	u.equal("subscribing", err, nil)

	// The gateway that follows is frozen, so that it has yet to fetch the group's events when the group goes down.
	var sent []gjson.Result
	t.Run("the gateway is paused", func(t *testing.T) {
		breakUntilCleanup(t, launch.Pause, launch.Resume, "gateway-1")
		for i := range int64(5) {
			sent = append(sent, u.send(stuck, transfer(i)).Get("logs.0"), u.send(healthy, transfer(i)).Get("logs.0"))
		}
		breakUntilCleanup(u.TB.(*testing.T), launch.Pause, launch.Resume, launch.Group(int(group)))
	})
	sent = append(sent, u.send(healthy, transfer(1)).Get("logs.0"))
	for _, want := range sent {
		u.equal("the subscription's log", string(receive(t, logs)), want)
	}
}
