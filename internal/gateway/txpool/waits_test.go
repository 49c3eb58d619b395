package txpool_test

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
)

func TestEachStageOfATransactionSaysWhatItWaitsFor(t *testing.T) {
	n := startHot(t, setup{})
	g, a := n.gateways[0], n.newAccount()
	for want, s := range map[string]func() *submission{
		"lane": func() *submission { return g.take(n.newAccount().call(0, hot, nil)) },
		"log":  func() *submission { return g.take(n.newAccount().into(1, 0)) },
		"nonce": func() *submission {
			n.send(10*ms, nil, func() { g.take(a.into(1, 0)) })
			return g.take(a.into(1, 1))
		},
	} {
		sent, seen := s(), map[string]bool{}
		n.until("it has its receipt", time.Second, func() bool {
			if w := g.WaitOf(sent.tx.Hash); w != nil {
				seen[w.For] = w.Reason != ""
			}
			return sent.answered
		})
		if _, isBlank := seen[""]; !seen[want] || isBlank || g.WaitOf(sent.tx.Hash) != nil {
			t.Errorf("it should wait for %q, and has waited for %v", want, seen)
		}
	}
	if w := g.WaitOf(common.Hash{1}); w != nil {
		t.Errorf("a transaction that was never sent waits: %+v", w)
	}
}
