//go:build slow

package clients_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/gorilla/websocket"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/lab/testnet"
)

// compareReads sends each of two requests 950 times a second to each of the two gateways, from one address without
// a key, which is within its rate. Meanwhile it times another team's transactions, and counts the sequencers' CPU time.
//
// Others are held up only if the sequencers have fewer cores than the reads take. The CPU time shows the fault on any machine.
func compareReads(t *testing.T, n *testnet.Net, cheap, costly []byte) {
	const lasts, allowed = 15 * time.Second, 3 * time.Second
	// A client "gets one core of other nodes' time through each gateway" (docs/reads.md). This allows half as much again.
	const allowedCPU = 3 * lasts
	bystander := n.ClientAt(0, bystanderHost, n.Operate("team", "add", "others"))
	others := bystander.Stream(100*time.Millisecond, plainCall)
	sequencersCPU := func() (sum time.Duration) {
		for _, node := range n.File.WithRole(cluster.Sequencer) {
			sum += testnet.CPU(n.Process(node.Name).PID)
		}
		return sum
	}
	flood := func(what string, request []byte) (longest, cpu time.Duration) {
		others.Take()
		before, began := sequencersCPU(), time.Now()
		ctx, stop := context.WithTimeout(t.Context(), lasts)
		defer stop()
		for gateway := range 2 {
			conn := n.ClientAt(gateway, attackerHost, "").DrainedSocket()
			context.AfterFunc(ctx, func() { conn.Close() })
			go func() {
				for sent := 0; ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
					for ; sent < int(time.Since(began).Seconds()*950); sent++ {
						_ = conn.WriteMessage(websocket.TextMessage, request)
					}
				}
			}()
		}
		<-ctx.Done()
		last, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, _ = bystander.Send(last, plainCall())
		cpu = sequencersCPU() - before
		longest, words := others.Take()
		t.Logf("%s: the sequencers used %v of CPU. The bystander: %s", what, cpu, words)
		return longest, cpu
	}
	control, controlCPU := flood("control", cheap)
	longest, cpu := flood("attack", costly)
	if longest > allowed && control <= allowed/2 { // or else the machine is so busy that only the CPU time tells
		t.Errorf("another team's transaction waited for %v; beside as many cheap reads the longest wait was %v", longest.Round(time.Millisecond), control.Round(time.Millisecond))
	}
	if cpu-controlCPU > allowedCPU {
		t.Errorf("%v of one client's reads, through two gateways, took the sequencers %v more of CPU than as many cheap ones", lasts, cpu-controlCPU)
	}
}

// One client without a key sends many transactions from one account, and then asks for its nonce as of before them.
func TestOldNoncesDoNotStopTheSequencers(t *testing.T) {
	const sends, perSecond = 30_000, 450
	n := testnet.Init(t, "--gateways", "2")
	attacker, key := n.ClientAt(0, attackerHost, ""), testnet.NewKey()
	attacker.MustSend(plainCall())
	before := testnet.Object{"position": attacker.Call("weft_position").Str}
	var sending sync.WaitGroup
	for nonce, began := 0, time.Now(); nonce < sends; nonce++ {
		time.Sleep(time.Until(began.Add(time.Duration(nonce) * time.Second / perSecond)))
		raw := testnet.Private.Sign(key, uint64(nonce), &common.Address{0xee}, 21_000, nil)
		sending.Go(func() {
			for t.Context().Err() == nil {
				if _, err := attacker.Send(t.Context(), raw); err == nil {
					return
				}
				time.Sleep(200 * time.Millisecond)
			}
		})
	}
	sending.Wait()
	compareReads(t, n, testnet.Request("eth_getTransactionCount", common.Address{1}, before), testnet.Request("eth_getTransactionCount", testnet.Address(key), before))
}
