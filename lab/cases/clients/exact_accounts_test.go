//go:build slow

package clients_test

import (
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/internal/ops/teamadmin"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/lab/testnet"
)

// addTeam returns the new team's client at each gateway.
func addTeam(n *testnet.Net, name string) (clients []*testnet.Client) {
	key := teamadmin.NewKey()
	_, err := teamadmin.Change(n.T.Context(), n.Operator, &protocol.TeamChange{Name: name, Add: true, NewKeys: []common.Hash{protocol.KeyDigest(key)}})
	n.Must(err)
	for gateway := range n.Role(cluster.Gateway) {
		c := n.ClientAt(gateway, 1, key)
		n.Until("the gateway knows the key", func() bool { _, err := c.Try("weft_quota"); return err == nil })
		clients = append(clients, c)
	}
	return clients
}

func useOf(n *testnet.Net, team string) protocol.Usage {
	reply, _, err := peers.AskLeader(n.T.Context(), n.Operator, protocol.Teams, &protocol.TeamsRequest{})
	n.Must(err)
	return reply.Accounts[slices.IndexFunc(reply.Accounts, func(a protocol.Account) bool { return a.Team == team })].Total
}

func TestClearedStateIsCreditedToTheTeamThatPaidForIt(t *testing.T) {
	n := testnet.Start(t, devnet.Config{Shape: cluster.Shape{Groups: 1, Replicas: 1, Sequencers: 1, Gateways: 1}, Genesis: map[common.Address]cluster.Account{shelf: {Code: shelfCode}}})
	a, b := addTeam(n, "a")[0], addTeam(n, "b")[0]

	store(a, 1, 1)
	store(b, 2, 1)
	store(b, 1, 0)
	n.Until("all three are charged", func() bool { return useOf(n, "a").Transactions == 1 && useOf(n, "b").Transactions == 2 })
	expectState(n, "b has cleared a's slot", map[string]int64{"a": 100, "b": 300}) // each transaction has a new sender
}

func expectState(n *testnet.Net, after string, want map[string]int64) {
	n.T.Helper()
	got := map[string]int64{}
	isRight := func() bool {
		for team := range want {
			got[team] = useOf(n, team).StateBytes
		}
		return maps.Equal(got, want)
	}
	if !testnet.Within(20*time.Second, isRight) {
		n.T.Fatalf("after %s the teams have %v bytes, want %v", after, got, want)
	}
}

// Three teams fill and clear each other's slots while their contract moves. Then each replica in turn is the only one that can report.
func TestOwnersOutlastAMoveAndTheLossOfDisks(t *testing.T) {
	const slots = 24
	genesis := map[common.Address]cluster.Account{shelf: {Code: shelfCode, Storage: map[common.Hash]common.Hash{{0}: {1}, {1}: {1}}}}
	n := testnet.Start(t, devnet.Config{Shape: cluster.Shape{Groups: 2, Replicas: 2, Sequencers: 1, Gateways: 1}, Genesis: genesis})
	teams, clients, want := []string{"a", "b", "c"}, map[string]*testnet.Client{}, map[string]int64{}
	for _, team := range teams {
		clients[team] = addTeam(n, team)[0]
	}
	random, owners := rand.New(rand.NewPCG(1, 45)), [slots]string{0: "genesis", 1: "genesis"}
	write := func(count int) {
		for range count {
			team, slot, value := teams[random.IntN(len(teams))], random.IntN(slots), byte(random.IntN(3))
			store(clients[team], byte(slot), value)
			switch want[team] += 100; { // the new sender's nonce
			case value == 0 && slices.Contains(teams, owners[slot]):
				want[owners[slot]] -= 100
				fallthrough
			case value == 0:
				owners[slot] = ""
			case owners[slot] == "":
				owners[slot], want[team] = team, want[team]+100
			}
		}
	}
	write(100)
	expectState(n, "no fault", want)

	moved := make(chan error, 1)
	go func() {
		_, err := n.TryWeft("move", shelf.Hex(), "--to", "1", "--dir", n.Dir)
		moved <- err
	}()
	for len(moved) == 0 {
		write(1)
	}
	n.Must(<-moved)
	expectState(n, "the move", want)

	for _, host := range n.Hosts(1) {
		n.Do(launch.Wipe, host)
		write(40)
		expectState(n, "the loss of "+host, want)
		n.Do(launch.Start, host)
		n.AwaitReady(host)
	}
}

// A team's account must come to what its receipts say.
func TestAnAccountIsExactAfterFaults(t *testing.T) {
	// Each call fills the slot of its sender. With the sender's nonce, that is 200 bytes. One contract also counts in slot 0, so its calls go to the lane.
	hot, cold := common.Address{0xcc}, common.Address{0xcd}
	genesis := map[common.Address]cluster.Account{hot: {Code: common.FromHex("5f546001015f5560013355")}, cold: {Code: common.FromHex("60013355")}}
	n := startDistantGateways(t, genesis)
	for gateway := range 2 {
		n.Client(gateway).Call("eth_sendRawTransactionSync", testnet.Call(hot, nil))
		n.Client(gateway).Call("eth_sendRawTransactionSync", testnet.Call(cold, nil))
	}
	clients := addTeam(n, "a")

	var mu sync.Mutex
	gas := map[common.Hash]int64{}
	send := func(gateway int, raw hexutil.Bytes) {
		var receipt testnet.Receipt
		if !testnet.Within(testnet.Patience, func() bool { receipt, _ = clients[gateway].Send(t.Context(), raw); return receipt.Status == 1 }) {
			t.Error("a transaction has no receipt")
		}
		mu.Lock()
		defer mu.Unlock()
		gas[receipt.TransactionHash] = int64(receipt.GasUsed)
	}
	burst := func(sends *sync.WaitGroup, count int, contract common.Address, gateways ...int) {
		for range count {
			raw := testnet.Dev.Sign(testnet.NewKey(), 0, &contract, 100_000, nil)
			for _, gateway := range gateways {
				sends.Go(func() { send(gateway, raw) })
			}
		}
	}
	expectExact := func(after string) {
		t.Helper()
		want := protocol.Usage{Transactions: int64(len(gas)), StateBytes: 200 * int64(len(gas))}
		for _, used := range gas {
			want.Gas += used
		}
		time.Sleep(4 * time.Second) // a right account must stay so
		if !testnet.Within(20*time.Second, func() bool { return useOf(n, "a") == want }) {
			t.Fatalf("after %s the account has %+v, want %+v", after, useOf(n, "a"), want)
		}
	}
	var sends sync.WaitGroup

	for range 5 {
		burst(&sends, 40, hot, 0, 1)
		sends.Wait()
	}
	expectExact("no fault")

	for _, fault := range [][2]launch.Action{{launch.Pause, launch.Resume}, {launch.Kill, launch.Start}} {
		burst(&sends, 40, hot, 0)
		sends.Wait()
		n.Do(fault[0], "gateway-0")
		expectExact("a gateway's stop")
		n.Do(fault[1], "gateway-0")
		n.AwaitReady("gateway-0")
		expectExact("its return")
	}

	// Both gateways have the same transactions under way when the leader dies.
	leader := n.Leading()
	for i := range 200 {
		burst(&sends, 1, cold, 0, 1)
		if time.Sleep(10 * time.Millisecond); i == 150 {
			n.Do(launch.Kill, leader)
		}
	}
	sends.Wait()
	expectExact("a change of leader")
}

// Both gateways have the same transactions under way when the leader dies, and others of the team at every moment. Those add no state.
func TestAnAccountIsCorrectedWhileItsTeamGoesOn(t *testing.T) {
	contract := common.Address{0xcd} // fills the slot of its sender. With the sender's nonce, that is 200 bytes
	genesis := map[common.Address]cluster.Account{contract: {Code: common.FromHex("60013355")}}
	n := startDistantGateways(t, genesis)
	clients := addTeam(n, "a")
	send := func(gateway int, raw hexutil.Bytes) {
		if !testnet.Within(testnet.Patience, func() bool { receipt, _ := clients[gateway].Send(t.Context(), raw); return receipt.Status == 1 }) {
			t.Error("a transaction has no receipt")
		}
	}
	const steady, doubled = 32, 200
	var background, sends sync.WaitGroup
	var stopped atomic.Bool
	defer background.Wait()
	defer stopped.Store(true)
	for i := range steady {
		background.Go(func() {
			for key, nonce := testnet.NewKey(), uint64(0); !stopped.Load(); nonce++ {
				send(i%2, testnet.Dev.Sign(key, nonce, &contract, 100_000, nil))
			}
		})
	}
	leader := n.Leading()
	for i := range doubled {
		raw := testnet.Dev.Sign(testnet.NewKey(), 0, &contract, 100_000, nil)
		for gateway := range 2 {
			sends.Go(func() { send(gateway, raw) })
		}
		if time.Sleep(10 * time.Millisecond); i == 150 {
			n.Do(launch.Kill, leader)
		}
	}
	sends.Wait()
	time.Sleep(4 * time.Second) // a right account must stay so
	if want := int64(200 * (steady + doubled)); !testnet.Within(20*time.Second, func() bool { return useOf(n, "a").StateBytes == want }) {
		t.Errorf("the account has %d bytes, want %d", useOf(n, "a").StateBytes, want)
	}
}

// A gateway is killed just after a wallet's transaction.
func TestAnIPAddressOwesWhatItsKilledGatewayDidNotReport(t *testing.T) {
	contract := common.Address{0xcd} // as above
	genesis := map[common.Address]cluster.Account{contract: {Code: common.FromHex("60013355")}}
	n := testnet.Start(t, devnet.Config{Shape: cluster.Shape{Groups: 1, Replicas: 1, Sequencers: 1, Gateways: 2}, Genesis: genesis})
	_, err := teamadmin.Change(t.Context(), n.Operator, &protocol.TeamChange{Name: cluster.Anonymous, GasPerSecond: new(int64(100)), StateBytes: new(int64(2000))})
	n.Must(err)
	addTeam(n, "a") // the gateways then know the earlier change too
	n.Client(0).Call("eth_sendRawTransactionSync", testnet.Call(contract, nil))
	n.Do(launch.Kill, "gateway-0")
	n.Until("it is charged", func() bool { return useOf(n, cluster.Anonymous).Transactions == 1 })
	reply, _, err := peers.AskLeader(t.Context(), n.Operator, protocol.Teams, &protocol.TeamsRequest{})
	n.Must(err)
	if a := reply.Accounts[0]; a.StateByIP["127.0.0.1"] != 200 || a.GasDebt.ByIP["127.0.0.1"] < a.Total.Gas/2 {
		t.Errorf("the account is %+v", a)
	}
}

// A team fills slots through one gateway, and at once clears them through another. A second team has a slot in the same contract.
func TestStateThatIsClearedThroughAnotherGatewayIsCreditedToItsTeam(t *testing.T) {
	n := testnet.Start(t, devnet.Config{Shape: cluster.Shape{Groups: 1, Replicas: 1, Sequencers: 1, Gateways: 2}, Genesis: map[common.Address]cluster.Account{shelf: {Code: shelfCode}}})
	a, b := addTeam(n, "a"), addTeam(n, "b")

	store(b[0], 0, 1)
	const pairs = 20
	for i := range pairs {
		store(a[i/10], byte(1+i), 1)
		n.Until("the log has settled it", func() bool {
			orphans, _, err := peers.AskLeader(t.Context(), n.Operator, protocol.Orphans, &protocol.OrphansRequest{})
			return err == nil && len(orphans.Entries) == 0
		})
		store(a[1-i/10], byte(1+i), 0)
		time.Sleep(70 * time.Millisecond)
	}
	n.Until("all are charged", func() bool { return useOf(n, "a").Transactions == 2*pairs && useOf(n, "b").Transactions == 1 })
	if !testnet.Within(10*time.Second, func() bool { return useOf(n, "a").StateBytes == 2*pairs*100 && useOf(n, "b").StateBytes == 200 }) {
		t.Errorf("a has %d bytes, but only %d nonces are left; b has %d, for a nonce and a slot", useOf(n, "a").StateBytes, 2*pairs, useOf(n, "b").StateBytes)
	}
}

// The shelf stores its second word in the slot that the first names.
var shelf, shelfCode = testnet.AddressIn(0, 2, "slots"), common.FromHex("6020355f3555")

func store(c *testnet.Client, slot, value byte) {
	c.Call("eth_sendRawTransactionSync", testnet.Call(shelf, slices.Concat(common.Hash{slot}.Bytes(), common.Hash{value}.Bytes())))
}

func startDistantGateways(t *testing.T, genesis map[common.Address]cluster.Account) *testnet.Net {
	config := devnet.Config{Shape: cluster.Shape{Groups: 1, Replicas: 1, Sequencers: 3, Gateways: 2}, Genesis: genesis}
	return testnet.Start(t, config, testnet.Distant("gateway-0", 20*time.Millisecond), func(n *testnet.Net) { n.Links.Delay("gateway-1", 20*time.Millisecond) })
}
