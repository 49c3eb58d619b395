package history_test

import (
	"testing"

	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/placement"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/peers"
)

// P5. The test plays a gateway that dies before it settles an entry. The only group that takes part in the entry is down.
func TestAGroupThatIsDownDoesNotStopSealing(t *testing.T) {
	if clocktest.Run(t, TestAGroupThatIsDownDoesNotStopSealing) {
		return
	}
	n := start(t, 1, cluster.HistorySettings{})
	key, err := crypto.GenerateKey()
	n.must(err)
	sender := crypto.PubkeyToAddress(key.PublicKey)
	attempt := entry.Attempt{Sender: sender, Raw: signerWith(key)(&sender, nil)}
	attempt.Hash = crypto.Keccak256Hash(attempt.Raw)
	for _, m := range n.operator.Hosts(placement.New(n.File.Groups).GroupOf(sender)) {
		n.Stop(m.Name)
	}
	gateway := n.Dial("gateway-0")
	head, err := gateway.Latest(t.Context())
	n.must(err)
	for _, kind := range []entry.Kind{entry.Balance, entry.Nonce, entry.Code} {
		attempt.Claims = append(attempt.Claims, entry.Claim{Key: entry.Key{Address: sender, Kind: kind}, Write: true, Witness: entry.Witness{AsOf: head.Position}})
	}
	reply, _, err := peers.AskLeader(t.Context(), gateway, protocol.Submit, &protocol.SubmitRequest{Gateway: "gateway-0", Submissions: []protocol.Submission{{Attempt: attempt}}})
	n.must(err)
	place := reply.Admissions[0].Place
	if len(place.Groups) != 1 {
		t.Fatalf("the attempt got %+v", reply.Admissions[0])
	}
	n.until("its block is sealed", func() bool { return n.sealed().Block >= place.Block })
}
