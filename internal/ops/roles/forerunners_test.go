package roles_test

import (
	"fmt"
	"io"
	"math/big"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/roles"
	"weft.dev/weft/internal/ops/roles/rolestest"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
)

// payOnce sends a payment, and returns its position.
func payOnce(t *testing.T, c *nodetest.Cluster, network *peers.Network, nonce uint64) entry.Position {
	client, err := clocktest.DialRPC(c.File.URLs()[0])
	must(t, err)
	defer client.Close()
	raw, err := types.MustSignNewTx(cluster.DevKeys()[0], types.LatestSignerForChainID(big.NewInt(cluster.DevChainID)),
		&types.LegacyTx{Nonce: nonce, To: &common.Address{1}, Gas: 21_000, Value: common.Big1}).MarshalBinary()
	must(t, err)
	must(t, client.Call(nil, "eth_sendRawTransactionSync", hexutil.Bytes(raw)))
	head, err := network.Latest(t.Context())
	must(t, err)
	return head.Position
}

func runAt(t *testing.T, m *peers.Member, p entry.Position) protocol.Forerun {
	reply, err := protocol.Runs.Call(t.Context(), m.Peer, &protocol.RunsRequest{Wanted: []protocol.WantedRun{{Position: p}}})
	must(t, err)
	return reply.Runs[0]
}

func TestEveryForerunnerFollowsTheLogAsANodeOrCarried(t *testing.T) {
	if clocktest.Run(t, TestEveryForerunnerFollowsTheLogAsANodeOrCarried) {
		return
	}
	for shape, want := range map[cluster.Shape][]string{
		{Gateways: 1, History: 1}:                            {"history-0", "sequencer-0"},
		{Gateways: 1, History: 1, Relays: 1, Forerunners: 1}: {"forerunner-0", "relay-0"},
	} {
		c := rolestest.Start(t, shape)
		network := c.Dial(certs.Operator)
		time.Sleep(time.Second)
		var last entry.Position
		for nonce := range uint64(20) {
			last = payOnce(t, c, network, nonce)
		}
		time.Sleep(time.Second)
		var names []string
		for _, m := range network.Members() {
			health, err := protocol.Health.Call(t.Context(), m.Peer, new(protocol.None))
			must(t, err)
			f := health.Forerunner
			if f == nil {
				continue
			}
			if names = append(names, m.Name); f.Read != last || f.Ran == 0 || f.Ran+f.Late != uint64(last) || f.Differences > 0 {
				t.Errorf("of %d entries, %s says %+v", last, m.Name, f)
			}
			if run := runAt(t, m, last); run.State == protocol.RunPending {
				t.Errorf("%s has no news of position %d", m.Name, last)
			}
		}
		if slices.Sort(names); !slices.Equal(names, want) {
			t.Errorf("with %v, the forerunners are %v, want %v", shape, names, want)
		}
		for _, n := range c.File.Nodes {
			c.Stop(n.Name)
		}
	}
}

func TestAForerunnerOutlastsItsRelayAndSaysWhatCameBeforeItsStart(t *testing.T) {
	if clocktest.Run(t, TestAForerunnerOutlastsItsRelayAndSaysWhatCameBeforeItsStart) {
		return
	}
	c := rolestest.Start(t, cluster.Shape{Gateways: 1, Relays: 1, Forerunners: 2})
	network := c.Dial(certs.Operator)
	restarted, steady := network.Member("forerunner-0"), network.Member("forerunner-1")
	c.Stop(restarted.Name)
	c.Stop("relay-0")
	early := payOnce(t, c, network, 0)
	time.Sleep(time.Second)
	for env := c.Start(restarted.Name, roles.Run); env.NotReady() != ""; {
		time.Sleep(10 * time.Millisecond)
	}
	if run := runAt(t, restarted, early); run.State != protocol.RunBeforeStart {
		t.Errorf("of an entry from before its start, it says %+v", run)
	}
	if run := runAt(t, steady, early); run.State == protocol.RunPending {
		t.Error("without its relay, the other has not read that entry")
	}
	_, err := protocol.Runs.Call(t.Context(), steady.Peer, &protocol.RunsRequest{Wanted: make([]protocol.WantedRun, protocol.MostRuns+1)})
	if rpc.CodeOf(err) != rpc.Invalid {
		t.Errorf("too large a request gets %v", err)
	}
}

func TestAForerunnerKeepsItsRunsWhileTheLogStandsStill(t *testing.T) {
	if clocktest.Run(t, TestAForerunnerKeepsItsRunsWhileTheLogStandsStill) {
		return
	}
	c := rolestest.Start(t, cluster.Shape{Gateways: 1, Relays: 1, Forerunners: 2})
	network := c.Dial(certs.Operator)
	paid := payOnce(t, c, network, 0)
	c.Stop("sequencer-0")
	time.Sleep(2 * time.Second)
	c.Start("sequencer-0", roles.Run)
	later := payOnce(t, c, network, 1)
	time.Sleep(300 * time.Millisecond)
	for _, m := range network.Forerunners() {
		if before, after := runAt(t, m, paid).State, runAt(t, m, later).State; before == protocol.RunBeforeStart || after == protocol.RunPending {
			t.Errorf("%s has state %d for the entry before the standstill, and %d for that after it", m.Name, before, after)
		}
	}
}

func TestAForerunnerKeepsItsRunsWhenTheLeaderThatItReadsStops(t *testing.T) {
	if clocktest.Run(t, TestAForerunnerKeepsItsRunsWhenTheLeaderThatItReadsStops) {
		return
	}
	c := rolestest.Start(t, cluster.Shape{Sequencers: 3, Gateways: 1, Relays: 1, Forerunners: 2})
	network := c.Dial(certs.Operator)
	paid := payOnce(t, c, network, 0)
	c.Stop(network.Leader().Name)
	later := payOnce(t, c, network, 1)
	for _, m := range network.Forerunners() {
		if before, after := runAt(t, m, paid).State, runAt(t, m, later).State; before == protocol.RunBeforeStart || after != protocol.RunDone {
			t.Errorf("%s has state %d for the entry before the change, and %d for that after it", m.Name, before, after)
		}
	}
}

// A finisher hears of a position one trip after the leader has saved it, and its question takes another.
// By then a forerunner has the entry, if it reads the leader, or is carried by a relay that reads a follower.
func TestAForerunnerHasEachEntryAsSoonAsTheLinksAllow(t *testing.T) {
	if clocktest.Run(t, TestAForerunnerHasEachEntryAsSoonAsTheLinksAllow) {
		return
	}
	const trip, payments = 2 * time.Millisecond, 300
	for _, shape := range []cluster.Shape{
		{Sequencers: 3, Gateways: 1, Forerunners: 2},
		{Sequencers: 3, Gateways: 1, Forerunners: 2, Relays: 1},
		{Sequencers: 3, Gateways: 1, Relays: 2},
	} {
		c := nodetest.New(t, shape)
		c.File.SimulatedRTTMicros = 2 * trip.Microseconds()
		for _, n := range c.File.Nodes {
			c.Start(n.Name, roles.Run)
		}
		time.Sleep(3 * time.Second)
		client, err := clocktest.DialRPC(c.File.URLs()[0])
		must(t, err)
		var paying sync.WaitGroup
		for range payments {
			key, err := crypto.GenerateKey()
			must(t, err)
			raw, err := types.MustSignNewTx(key, types.LatestSignerForChainID(big.NewInt(cluster.DevChainID)), &types.LegacyTx{To: &common.Address{1}, Gas: 21_000}).MarshalBinary()
			must(t, err)
			paying.Go(func() {
				if err := client.Call(nil, "eth_sendRawTransactionSync", hexutil.Bytes(raw)); err != nil {
					t.Error(err)
				}
			})
			time.Sleep(trip / 2)
		}
		paying.Wait()
		client.Close()
		for _, n := range cluster.Forerunners(c.File.Nodes) {
			if lag := meanLag(t, n); !(lag < (trip / 2).Seconds()) {
				t.Errorf("in %+v, finishers wait %.1f ms for %s", shape, 1e3*lag, n.Name)
			}
		}
		for _, n := range c.File.Nodes {
			c.Stop(n.Name)
		}
	}
}

func TestAForerunnerKeepsItsStreamOfTheLeaderThroughShortSilences(t *testing.T) {
	if clocktest.Run(t, TestAForerunnerKeepsItsStreamOfTheLeaderThroughShortSilences) {
		return
	}
	c := rolestest.Start(t, cluster.Shape{Sequencers: 3, Gateways: 1, Forerunners: 2})
	network := c.Dial(certs.Operator)
	tails := func() string {
		_, rest, _ := strings.Cut(metricsOf(t, network.Forerunners()[0].Node), `weft_wire_calls_total{method="Tail"} `)
		count, _, _ := strings.Cut(rest, "\n")
		return count
	}
	time.Sleep(2 * time.Second)
	before := tails()
	for nonce := range uint64(40) {
		if payOnce(t, c, network, nonce); nonce%4 == 3 {
			time.Sleep(60 * time.Millisecond)
		}
	}
	if after := tails(); before == "" || after != before {
		t.Errorf("the calls of Tail have gone from %q to %q", before, after)
	}
}

func metricsOf(t *testing.T, n cluster.Node) string {
	response, err := http.Get("http://" + n.Ops + "/metrics")
	must(t, err)
	defer response.Body.Close()
	page, err := io.ReadAll(response.Body)
	must(t, err)
	return string(page)
}

// meanLag returns seconds, or NaN if the forerunner has not been asked.
func meanLag(t *testing.T, n cluster.Node) float64 {
	var sum, count float64
	_, rest, _ := strings.Cut(metricsOf(t, n), "\nweft_forerunner_lag_seconds_sum ")
	_, err := fmt.Sscanf(rest, "%g\nweft_forerunner_lag_seconds_count %g", &sum, &count)
	must(t, err)
	t.Logf("%s: %.2f ms", n.Name, 1e3*sum/count)
	return sum / count
}
