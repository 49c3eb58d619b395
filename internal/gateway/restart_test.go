package gateway_test

import (
	"testing"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/launch"
)

func TestAFilterOutlivesEachGateway(t *testing.T) {
	u := newUser(t)
	coin := u.deployToken()
	filter := u.call("eth_newFilter", object{"address": coin}).Str
	// sendAndPoll expects a poll to give what was sent since the last one.
	sendAndPoll := func(t *testing.T, gateway int) {
		client := u.at(gateway)
		client.TB = t
		receipt := client.call("eth_sendRawTransactionSync", u.next(coin, transfer(1)))
		client.equal("the filter's logs", client.call("eth_getFilterChanges", filter), receipt.Get("logs"))
	}
	gateways := network().File.WithRole(cluster.Gateway)
	for i, gateway := range gateways {
		t.Run("killed", func(t *testing.T) {
			breakUntilCleanup(t, launch.Kill, launch.Start, gateway.Name)
			sendAndPoll(t, 1-i)
		})
	}
	t.Run("paused", func(t *testing.T) {
		breakUntilCleanup(t, launch.Pause, launch.Resume, gateways[0].Name)
		sendAndPoll(t, 1)
	})
	sendAndPoll(t, 0)
}
