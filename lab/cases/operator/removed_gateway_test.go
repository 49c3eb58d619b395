//go:build slow

package operator_test

import (
	"strings"
	"testing"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/lab/testnet"
)

// One host hears nothing of the log. The other is cut off from the leader too, but hears a relay, and must keep working (P5).
func TestAHostThatIsCutOffRefusesARemovedGateway(t *testing.T) {
	t.Parallel()
	const deaf, besideRelay = "host-0-0", "host-1-0"
	n := testnet.Start(t, devnet.Config{Shape: cluster.Shape{Sequencers: 1, Relays: 1, Gateways: 2, Groups: 2, Replicas: 1}}, testnet.WithLinks)
	serves := func(gateway string) func(host string) bool {
		network := n.DialAs(gateway)
		return func(host string) bool {
			_, err := protocol.Read.Call(t.Context(), network.Member(host).Peer, &protocol.ReadRequest{Keys: []entry.Key{}})
			t.Logf("%s answers %s: %v", host, gateway, err)
			return err == nil
		}
	}
	servesMember, servesRemoved := serves("gateway-0"), serves("gateway-1")
	if !servesRemoved(deaf) {
		t.Fatal("the gateway is refused before its removal")
	}
	n.Links.Part([]string{besideRelay}, []string{"sequencer-0"})
	mend := n.Links.Part([]string{deaf}, []string{"sequencer-0", "relay-0", "history-0"})

	if said := n.Operate("node", "remove", "gateway-1"); !strings.Contains(said, deaf) {
		t.Fatalf("the operator is told: %s", said)
	}
	if servesRemoved(deaf) || servesRemoved(besideRelay) {
		t.Error("the removed gateway is served")
	}
	if !servesMember(besideRelay) {
		t.Error("a host that hears a relay has stopped working")
	}
	mend()
	n.Until("the host works again", func() bool { return servesMember(deaf) })
	if servesRemoved(deaf) {
		t.Error("the removed gateway is served under the new lease")
	}
}
