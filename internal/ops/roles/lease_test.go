package roles_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/membership"
	"weft.dev/weft/internal/ops/roles"
	"weft.dev/weft/internal/ops/roles/rolestest"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/lab/known"
)

// answerTo returns a call's error, once the node has started far enough to judge it.
func answerTo[Request, Reply any](t *testing.T, from *peers.Network, to string, method *rpc.Method[Request, Reply], request *Request) error {
	for {
		_, err := method.Call(t.Context(), from.Member(to).Peer, request)
		if !rpc.IsUnserved(err) && rpc.CodeOf(err) != rpc.Unreachable {
			return err
		}
		time.Sleep(10 * time.Millisecond)
	}
}

// A node that starts while no sequencer leads has no lease, and can't know what was revoked while it was down.
func TestWhoIsAnsweredWithoutALease(t *testing.T) {
	if clocktest.Run(t, TestWhoIsAnsweredWithoutALease) {
		return
	}
	c := rolestest.Start(t, cluster.Shape{Sequencers: 3, Relays: 1, Gateways: 1, Replicas: 2, History: 1})
	holder := c.Dial(certs.Operator)
	if err := os.Remove(filepath.Join(certs.Beside(c.Path), "ca.key")); err != nil {
		t.Fatal(err)
	}
	operator, host, history, sequencer := c.Dial(certs.Operator), c.Dial("host-0-1"), c.Dial("history-0"), c.Dial("sequencer-1")
	stock, sealed := &protocol.StockRequest{At: entry.Forever}, new(protocol.None)
	if err := answerTo(t, operator, "host-0-0", protocol.Stock, stock); err != nil {
		t.Fatalf("under a lease, the operator needs the authority's key: %v", err)
	}
	for _, n := range c.File.Nodes {
		c.Stop(n.Name)
	}
	for _, name := range []string{"sequencer-0", "relay-0", "host-0-0", "history-0"} {
		c.Start(name, roles.Run)
	}

	const toOperator, toNode = "certs/ca.key", "still on the list"
	giveUp, code := &protocol.GiveUpRequest{Names: []string{"sequencer-2"}}, new(protocol.CodeRequest)
	for what, call := range map[string]struct {
		err     error
		refusal string
	}{
		"the operator reads a host":         {answerTo(t, operator, "host-0-0", protocol.Stock, stock), toOperator},
		"the operator reads history":        {answerTo(t, operator, "history-0", protocol.Sealed, sealed), toOperator},
		"the operator reads a relay":        {answerTo(t, operator, "relay-0", protocol.Code, code), toOperator},
		"the operator gives up":             {answerTo(t, operator, "sequencer-0", protocol.GiveUp, giveUp), toOperator},
		"the operator asks for health":      {answerTo(t, operator, "host-0-0", protocol.Health, new(protocol.None)), ""},
		"the key's holder reads a host":     {answerTo(t, holder, "host-0-0", protocol.Stock, stock), ""},
		"the key's holder reads history":    {answerTo(t, holder, "history-0", protocol.Sealed, sealed), ""},
		"the key's holder gives up":         {answerTo(t, holder, "sequencer-0", protocol.GiveUp, giveUp), ""},
		"a host reads a host":               {answerTo(t, host, "host-0-0", protocol.Stock, stock), toNode},
		"a host reads a relay":              {answerTo(t, host, "relay-0", protocol.Code, code), ""},
		"a sequencer reads a host":          {answerTo(t, sequencer, "host-0-0", protocol.Scan, new(protocol.ScanRequest)), toNode},
		"a gateway reads a relay":           {answerTo(t, c.Dial("gateway-0"), "relay-0", protocol.Code, code), toNode},
		"history reads a relay":             {answerTo(t, history, "relay-0", protocol.Code, code), ""},
		"a sequencer asks what is sealed":   {answerTo(t, sequencer, "history-0", protocol.Sealed, sealed), ""},
		"history reads a sequencer's relay": {answerTo(t, history, "sequencer-0", protocol.Code, code), ""},
	} {
		isRefused := call.err != nil && strings.Contains(call.err.Error(), "no word of a leading sequencer")
		if isRefused != (call.refusal != "") || isRefused && !strings.Contains(call.err.Error(), call.refusal) {
			t.Errorf("%s: got %v, want the refusal %q", what, call.err, call.refusal)
		}
	}

	c.Start("sequencer-1", roles.Run)
	c.Start("sequencer-2", roles.Run)
	for answerTo(t, operator, "host-0-0", protocol.Stock, stock) != nil { // nobody has helped
		time.Sleep(10 * time.Millisecond)
	}
}

// The relay that stays is down during the removal, and returns while no sequencer runs.
func TestARelayThatHearsNoSequencerGivesARemovedNodeNoLog(t *testing.T) {
	known.Bug(t, 173).FailsWith("the removed node gets the log")
	if clocktest.Run(t, TestARelayThatHearsNoSequencerGivesARemovedNodeNoLog) {
		return
	}
	c := rolestest.Start(t, cluster.Shape{Relays: 2, History: 1})
	removed := c.Dial("relay-1")
	time.Sleep(time.Second) // so that the relays have some of the log
	c.Stop("relay-1")
	c.Stop("relay-0")
	editor, err := membership.OpenOver(t.Context(), c.Sockets, c.Path, t.Output())
	must(t, err)
	defer editor.Close()
	must(t, editor.Remove(t.Context(), "relay-1", true))
	for _, n := range c.File.Nodes {
		c.Stop(n.Name)
	}
	c.Start("relay-0", roles.Run)
	if answerTo(t, removed, "relay-0", protocol.Tail, new(protocol.TailRequest)) == nil {
		t.Error("the removed node gets the log")
	}
}
