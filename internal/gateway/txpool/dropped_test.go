package txpool_test

import (
	"context"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/evm"
)

// The gateway may put off the resends of a transaction that it believes the pool to have.
func TestThePoolNamesWhatItDropsWhileNobodyWaits(t *testing.T) {
	n := start(t, setup{waiting: 1})
	g, dropped := n.gateways[0], map[common.Hash]bool{}
	g.onDrop = func(hash common.Hash, isShed bool) { dropped[hash] = isShed }
	giveUp := func(tx *evm.Tx) *evm.Tx {
		g.Abandon(&g.take(tx).request, context.DeadlineExceeded)
		return tx
	}
	giveUp(n.newAccount().into(0, 0))
	afterGap := giveUp(n.newAccount().into(0, 5))
	n.pass(2 * time.Minute)
	if isShed, ok := dropped[afterGap.Hash]; !ok || isShed || len(dropped) != 1 {
		t.Fatalf("one ran and one was behind a gap, but it named %v", dropped)
	}

	clear(dropped)
	g.holdAnswers[coreWork] = true
	var all []*evm.Tx
	for range 500 {
		all = append(all, giveUp(n.newAccount().into(0, 0)))
	}
	n.pass(shedWithin)
	g.holdAnswers[coreWork] = false
	n.pass(10 * time.Second)
	shed := 0
	for _, tx := range all {
		isShed, isNamed := dropped[tx.Hash]
		if ran := len(n.attempts(tx.Hash, ^uint64(0))) > 0; ran == isNamed {
			t.Fatalf("ran is %v, and named is %v", ran, isNamed)
		}
		if isShed {
			shed++
		}
	}
	if shed == 0 {
		t.Error("none was shed")
	}
}
