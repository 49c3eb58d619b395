package teamadmin_test

import (
	"context"
	"crypto/ecdsa"
	"io"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/rpc"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/roles"
	"weft.dev/weft/internal/ops/teamadmin"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/health"
)

func TestARevokedKeyStopsWorkingEverywhere(t *testing.T) {
	if clocktest.Run(t, TestARevokedKeyStopsWorkingEverywhere) {
		return
	}
	n := start(t)
	key, other := n.addTeam(protocol.TeamChange{Name: "a"}), n.addTeam(protocol.TeamChange{Name: "b"})
	open := []*rpc.Client{n.dial("http", 0, key), n.dial("ws", 0, key), n.dial("ws", 1, key)}
	for _, client := range open {
		n.runs(client, sign(newSender(), 0, nil, setter))
	}
	n.change(protocol.TeamChange{Name: "a", RevokedKeys: []common.Hash{protocol.KeyDigest(key)}})
	for i, client := range open {
		if err := client.Call(nil, "eth_chainId"); err == nil {
			t.Errorf("client %d is still served", i)
		}
	}

	// A gateway that comes back with nothing learns the keys before it judges one.
	n.Stop("gateway-1")
	n.SetFS("gateway-1", vfs.NewMem())
	n.Start("gateway-1", roles.Run)
	var err error
	n.eventually("the gateway answers", func() bool {
		err = n.dial("http", 1, key).Call(nil, "eth_chainId")
		return err == nil || strings.Contains(err.Error(), "401")
	})
	if err == nil {
		t.Error("a restarted gateway takes the revoked key")
	}
	n.runs(n.dial("http", 1, other), sign(newSender(), 0, nil, setter))
}

func TestATransactionThatWaitedUnderARevokedKeyNeverRuns(t *testing.T) {
	if clocktest.Run(t, TestATransactionThatWaitedUnderARevokedKeyNeverRuns) {
		return
	}
	n := start(t)
	key, sender := n.addTeam(protocol.TeamChange{Name: "a"}), newSender()
	team, stranger := n.dial("http", 0, key), n.dial("http", 0, "")
	answer := make(chan error)
	go func() {
		_, err := send(team, sign(sender, 1, nil, setter))
		answer <- err
	}()
	n.eventually("the transaction waits for the nonce before it", func() bool {
		status, err := protocol.Health.Call(t.Context(), n.operator.Member("gateway-0").Peer, new(protocol.None))
		return err == nil && status.States["nonce"] == 1
	})
	if _, err := teamadmin.Revoke(t.Context(), n.operator, "a", []common.Hash{protocol.KeyDigest(key)}); err != nil {
		t.Fatal(err)
	}
	n.runs(stranger, sign(sender, 0, nil, setter))
	if err := <-answer; !refused(err) || !strings.Contains(err.Error(), "revoked") {
		t.Errorf("the answer is %v", err)
	}
	n.runs(stranger, sign(sender, 1, nil, append(setter, 0))) // the nonce is still free
}

func TestAQuotaRefusesForGoodButNeverADuplicate(t *testing.T) {
	if clocktest.Run(t, TestAQuotaRefusesForGoodButNeverADuplicate) {
		return
	}
	n := start(t)
	key := n.addTeam(protocol.TeamChange{Name: "a"})
	team, elsewhere, stranger := n.dial("ws", 0, key), n.dial("http", 1, key), n.dial("http", 0, "")
	n.change(protocol.TeamChange{Name: cluster.Anonymous, Deploy: new(false)})
	sender := newSender()
	deployment := sign(sender, 0, nil, setter)
	n.refuses(stranger, deployment, "the anonymous client may not deploy")
	deployed := n.runs(team, deployment)
	call := sign(sender, 1, &deployed.ContractAddress, store(common.Hash{1}, 1))
	called := n.runs(team, call)

	// The sender's nonce, the contract's nonce and code, and a slot.
	want := protocol.Usage{Transactions: 2, Gas: int64(deployed.GasUsed + called.GasUsed), StateBytes: 4*100 + 8}
	n.eventually("the team is charged what ran", func() bool { return n.total("a") == want })

	// The accounts outlive the leader.
	n.Stop(n.operator.Leader().Name)
	n.change(protocol.TeamChange{Name: "a", GasPerSecond: new(int64(0))})
	if got := n.total("a"); got != want {
		t.Errorf("under a new leader the account is %+v, want %+v", got, want)
	}
	late := sign(sender, 2, &deployed.ContractAddress, store(common.Hash{2}, 1))
	for _, client := range []*rpc.Client{team, elsewhere} {
		n.refuses(client, late, "quota exceeded: team a")
		if again := n.runs(client, call); again.BlockNumber.Cmp(called.BlockNumber) != 0 {
			t.Errorf("a duplicate got %+v, want %+v", again, called)
		}
	}
	if again := n.runs(stranger, deployment); again.ContractAddress != deployed.ContractAddress {
		t.Errorf("a duplicate deployment got %+v", again)
	}
	// The refusal was final: its nonce is free for another transaction.
	n.runs(stranger, sign(sender, 2, &deployed.ContractAddress, store(common.Hash{3}, 1)))
}

// Transactions that write one slot depend on each other, so their outcomes come from hosts and not from the gateway.
func TestATeamIsChargedWhatRanWhoeverRanIt(t *testing.T) {
	if clocktest.Run(t, TestATeamIsChargedWhatRanWhoeverRanIt) {
		return
	}
	n := start(t)
	key := n.addTeam(protocol.TeamChange{Name: "a"})
	clients := []*rpc.Client{n.dial("ws", 0, key), n.dial("ws", 1, key)}
	contract := n.runs(n.dial("http", 0, ""), sign(newSender(), 0, nil, setter)).ContractAddress
	const senders = 200
	var gas atomic.Int64
	var sends sync.WaitGroup
	for i := range senders {
		raw := sign(newSender(), 0, &contract, store(common.Hash{1}, byte(i+1)))
		sends.Go(func() {
			if receipt, err := send(clients[i%2], raw); err != nil {
				t.Error(err)
			} else {
				gas.Add(int64(receipt.GasUsed))
			}
		})
	}
	sends.Wait()
	n.eventually("every transaction is charged", func() bool { return n.total("a").Transactions >= senders })
	if got, want := n.total("a"), (protocol.Usage{Transactions: senders, Gas: gas.Load(), StateBytes: 100 * (senders + 1)}); got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

func TestWithoutAQuorumTheOperatorIsToldWhy(t *testing.T) {
	if clocktest.Run(t, TestWithoutAQuorumTheOperatorIsToldWhy) {
		return
	}
	n := start(t)
	n.Stop("sequencer-1") // first, so that it makes no pledge
	n.Stop("sequencer-0")
	n.Start("sequencer-1", roles.Run)
	n.eventually("the restarted sequencer's reason is given", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		err := health.AwaitLeader(ctx, n.operator, io.Discard)
		return err != nil && strings.Contains(err.Error(), "sequencer-0 does not answer\n  sequencer-1 says: waiting to hear from [sequencer-0]")
	})
}

func TestABurstStopsAtTheQuotaOfState(t *testing.T) {
	if clocktest.Run(t, TestABurstStopsAtTheQuotaOfState) {
		return
	}
	n := start(t)
	const fits, senders = 50, 300 // each adds its nonce and a slot
	key := n.addTeam(protocol.TeamChange{Name: "a", StateBytes: new(int64(fits * 200)), Deploy: new(false)})
	team, stranger := n.dial("ws", 0, key), n.dial("http", 1, "")
	contract := n.runs(stranger, sign(newSender(), 0, nil, setter)).ContractAddress
	factory := common.HexToAddress("0x4e59b44847b379578588920cA78FbF26c0B4956C")
	n.refuses(team, sign(newSender(), 0, &factory, append(make([]byte, 32), setter...)), "may not deploy")

	ran := make([]*ecdsa.PrivateKey, senders)
	var sends sync.WaitGroup
	for i := range senders {
		sender := newSender()
		sends.Go(func() {
			if _, err := send(team, sign(sender, 0, &contract, store(slotOf(i), 1))); err == nil {
				ran[i] = sender
			} else if !refused(err) || !strings.Contains(err.Error(), "no room") {
				t.Error(err)
			}
		})
	}
	sends.Wait()
	count, last := 0, 0
	for i, sender := range ran {
		var value common.Hash
		if err := stranger.Call(&value, "eth_getStorageAt", contract, slotOf(i), "latest"); err != nil || (value[0] == 1) != (sender != nil) {
			t.Errorf("slot %d holds %x (%v), and its transaction ran: %v", i, value, err, sender != nil)
		}
		if sender != nil {
			count, last = count+1, i
		}
	}
	if count != fits {
		t.Fatalf("%d ran, want %d", count, fits)
	}
	// At its quota the team can still clear a slot, and then use that room.
	n.runs(team, sign(ran[last], 1, &contract, store(slotOf(last), 0)))
	n.runs(team, sign(ran[last], 2, &contract, store(slotOf(senders), 1)))
}

func slotOf(i int) common.Hash { return common.Hash{byte(i), byte(i >> 8)} }

func TestADuplicateIsNotCharged(t *testing.T) {
	if clocktest.Run(t, TestADuplicateIsNotCharged) {
		return
	}
	n := start(t)
	key := n.addTeam(protocol.TeamChange{Name: "a"})
	clients := []*rpc.Client{n.dial("ws", 0, key), n.dial("ws", 1, key)}
	const senders = 40
	var sends sync.WaitGroup
	for range senders {
		raw := sign(newSender(), 0, &common.Address{1}, nil)
		for _, client := range clients { // at both gateways at once, and at each again after its receipt
			sends.Go(func() {
				for range 2 {
					if _, err := send(client, raw); err != nil {
						t.Error(err)
					}
				}
			})
		}
	}
	sends.Wait()
	for range 2 { // a gateway reports its charges before it reads a change, but the first report may have left already
		n.change(protocol.TeamChange{Name: "a"})
	}
	if got, want := n.total("a"), (protocol.Usage{Transactions: senders, Gas: senders * 21_000, StateBytes: senders * 100}); got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
}
