package node_test

import (
	"testing"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/node/nodetest"
)

func TestAGatewayWaitsForItsHandshakesButNotForEver(t *testing.T) {
	if clocktest.Run(t, TestAGatewayWaitsForItsHandshakesButNotForEver) {
		return
	}
	c := nodetest.New(t, cluster.Shape{Gateways: 1})
	gateway := c.Start("gateway-0", idle)
	frozen, err := node.Listen(c.Sockets, gateway.Network.Member("host-0-0").Addr)
	if err != nil {
		t.Fatal(err)
	}
	defer frozen.Close()
	began := time.Now()
	gateway.KeepWarm(t.Context())
	for gateway.SetReady(); gateway.NotReady() != ""; time.Sleep(time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatalf("one frozen host keeps the gateway from being ready: %s", gateway.NotReady())
		}
	}
	if waited := time.Since(began); waited < time.Second {
		t.Errorf("the gateway was ready after %v, with a handshake under way", waited)
	}
}
