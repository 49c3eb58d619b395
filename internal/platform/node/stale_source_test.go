package node_test

import (
	"slices"
	"testing"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node/nodetest"
)

func TestASourceThatIsBehindHidesNoChange(t *testing.T) {
	if clocktest.Run(t, TestASourceThatIsBehindHidesNoChange) {
		return
	}
	c := nodetest.New(t, cluster.Shape{Relays: 1, Gateways: 2})
	relay, sequencer := c.Start("relay-0", idle), c.Start("sequencer-0", idle)
	relay.Network.SetNodes(nil) // it answers, but hears nothing more
	learn(t, relay, 1)
	learn(t, sequencer, 1)
	host := c.Start("host-0-0", idle)
	if err := host.AwaitLog(t.Context()); err != nil {
		t.Fatal(err)
	}
	_, changed := host.Roster()
	rest := slices.DeleteFunc(slices.Clone(c.File.Nodes), func(n cluster.Node) bool { return n.Name == "gateway-1" })
	if err := sequencer.Learn(&protocol.Roster{Log: 1, Version: 1, Nodes: rest}); err != nil {
		t.Fatal(err)
	}
	select {
	case <-changed:
	case <-time.After(time.Minute):
		t.Fatal("the host never heard of the change")
	}
}

func TestANodeThatHearsOnlyAHostLearnsOfANewOperator(t *testing.T) {
	if clocktest.Run(t, TestANodeThatHearsOnlyAHostLearnsOfANewOperator) {
		return
	}
	c := nodetest.New(t, cluster.Shape{Gateways: 1})
	host, gateway := c.Start("host-0-0", idle), c.Start("gateway-0", idle)
	learn(t, gateway, 1)
	gateway.SetNotReady("it can't reach the leader")
	_, changed := gateway.Roster()
	if err := host.Learn(&protocol.Roster{Log: 1, OldestOperator: 7}); err != nil {
		t.Fatal(err)
	}
	select {
	case <-changed:
	case <-time.After(time.Minute):
		t.Fatal("the gateway still admits the old certificate")
	}
}
