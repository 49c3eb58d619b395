package txpool_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
)

// These tests are of what gateways learn from the sequencer's updates, and what a lane learns from an offer.

func TestAWriteThroughAnotherGatewayCausesNoVoidAndNoFetch(t *testing.T) {
	for name, c := range map[string]struct {
		underWay, unheard bool
		attempts          int
	}{
		"finished":        {attempts: 1},
		"still under way": {underWay: true, attempts: 1},
		"unless unheard":  {unheard: true, attempts: 2},
	} {
		t.Run(name, func(t *testing.T) {
			// Its calls fill slots 1 and 2 in turn. Slot 0 says which.
			seesaw := addressIn(0, "seesaw")
			code := program.New().Op(vm.CALLER, vm.PUSH0, vm.SLOAD, vm.ISZERO, vm.DUP1, vm.PUSH0, vm.SSTORE).Push(1).Op(vm.ADD, vm.SSTORE)
			n := start(t, setup{gateways: 2, contracts: map[common.Address]cluster.Account{seesaw: {Code: code.Bytes()}}})
			g, other := n.gateways[0], n.gateways[1]
			call := func(at *gateway) *submission { return at.take(n.newAccount().call(0, seesaw, nil)) }
			for range 2 { // for a witness of each slot
				call(g).runs(promptly)
			}
			n.pass(10 * ms)

			g.holdAnswers[updates], other.holdAnswers[submissions] = c.unheard, c.underWay
			first := call(other)
			n.until("the write is in the log", promptly, func() bool { return len(first.attempts()) > 0 })
			n.pass(10 * ms)
			n.down = [groups]bool{!c.unheard, !c.unheard}
			second := call(g)
			if n.pass(5 * ms); c.underWay && len(second.attempts()) > 0 {
				t.Error("it did not wait outside the log")
			}
			other.holdAnswers[submissions] = false
			if second.runs(promptly); len(second.attempts()) != c.attempts {
				t.Errorf("it took %d attempts", len(second.attempts()))
			}
			first.runs(promptly)
		})
	}
}

// The updates stop at each moment of a write in turn, so some end between its claim and its value.
func TestEverythingEndsThoughTheUpdatesStopForGood(t *testing.T) {
	for after := time.Duration(0); after < 12*ms; after += hop {
		t.Run(fmt.Sprint(after), func(t *testing.T) {
			nft := addressIn(0, "nft")
			n := start(t, setup{gateways: 3, contracts: map[common.Address]cluster.Account{nft: {Code: mint().Bytes()}}})
			for _, g := range n.gateways {
				g.take(n.newAccount().call(0, nft, nil)).runs(promptly)
			}
			n.hostsTake = 3 * ms
			sender := n.newAccount()
			all := []*submission{n.gateways[0].take(sender.call(0, nft, nil))}
			n.pass(after)
			for _, l := range n.lanes { // each node has one
				l.holdAnswers[updates] = true
			}
			// Alone, so that nothing but a time-out can end its wait.
			n.gateways[1].take(sender.call(1, nft, nil)).runs(4 * promptly)

			stop := n.stream(2*ms, nft, nil)
			for nonce := uint64(2); nonce < 30; nonce++ {
				all = append(all, n.gateways[nonce%3].take(sender.call(nonce, nft, nil)))
				n.pass(5 * ms)
			}
			stop()
			for _, s := range all {
				s.runs(time.Second)
			}
			n.isLeftEmpty()
		})
	}
}

func TestTheLaneRunsAnOfferOnceAndFetchesNothing(t *testing.T) {
	// It counts in slot 0, and in its caller's slot. The lane has never seen the trader's, and would guess it wrong.
	book := addressIn(0, "book")
	code := program.New().Op(vm.PUSH0, vm.SLOAD).Push(1).Op(vm.ADD, vm.PUSH0, vm.SSTORE, vm.CALLER, vm.SLOAD).Push(1).Op(vm.ADD, vm.CALLER, vm.SSTORE)
	key, _ := crypto.ToECDSA(crypto.Keccak256([]byte("trader")))
	storage := map[common.Hash]common.Hash{common.BytesToHash(crypto.PubkeyToAddress(key.PublicKey).Bytes()): word(77)}
	n := start(t, setup{gateways: 2, contracts: map[common.Address]cluster.Account{book: {Code: code.Bytes(), Storage: storage}}})
	n.noPages = true
	g := n.gateways[1]
	n.heat(entry.Key{Address: book})
	for _, at := range n.gateways {
		at.take(n.newAccount().call(0, book, nil)).runs(promptly)
	}

	before, offered := n.lane.Counts, g.Counts().Offers
	s := g.take(account{n, key}.call(0, book, nil))
	n.until("it is offered", promptly, func() bool { return g.Counts().Offers > offered })
	n.down = [groups]bool{true, true}
	n.until("it is in the log", promptly, func() bool { return len(s.attempts()) > 0 })
	if runs := n.lane.Counts.Runs - before.Runs; runs != 1 {
		t.Errorf("the lane ran it %d times", runs)
	}
	n.down = [groups]bool{}
	if s.runs(promptly); len(s.attempts()) != 1 {
		t.Errorf("it took %d attempts", len(s.attempts()))
	}
	n.isLeftEmpty()
}
