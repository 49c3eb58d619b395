//go:build slow

package main

import (
	"cmp"
	"errors"
	"fmt"
	"math/big"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/internal/platform/health"
	"weft.dev/weft/lab/keep"
	"weft.dev/weft/lab/plant"
	"weft.dev/weft/lab/testnet"
	"weft.dev/weft/lab/workload"
)

// runRandom runs rounds of the random scenario, and demands that all promises are kept and that the run was not tame.
func runRandom(t *testing.T, seed uint64, o options, reached ...string) {
	t.Run(fmt.Sprint(seed, o.faults), func(t *testing.T) {
		sc := must(chosen(map[bool]string{false: "random", true: "abuse"}[o.abuser]))[0]
		o.scale, o.workload.Rate = cmp.Or(o.scale, 0.5), cmp.Or(o.workload.Rate, 100)
		r := performed(t, sc, seed, o)
		r.Untimed = o.binary != "" // a planted bug may cost time
		v := kept(t, r)
		for _, what := range append(reached, heldVoids, laneOffers) {
			if v.totals[what] == 0 {
				t.Errorf("the run was too tame: no %s", what)
			}
		}
		if v.of["S3"].checks == 0 || v.of["P6"].checks == 0 {
			t.Error("the run was too tame: no duplicate, or no cycle")
		}
	})
}

func performed(t *testing.T, sc scenario, seed uint64, o options) *Record {
	keep.IfFailed(t)
	dir := filepath.Join(t.TempDir(), "run")
	r, err := perform(t.Context(), sc, seed, o, dir, t.Output())
	t.Cleanup(func() {
		if t.Failed() && r != nil {
			if err := r.save(filepath.Join(dir, "record.json.gz")); err != nil {
				t.Error(err)
			}
		}
	})
	if err != nil {
		t.Fatal(err)
	}
	return r
}

func kept(t *testing.T, r *Record) *verdicts {
	v := judgeRecord(r, 3)
	if v.print(t.Output(), false); len(v.broken(false)) > 0 {
		t.Fatalf("broken: %v", v.broken(false))
	}
	return v
}

func only(rounds int, fault string) options { return options{rounds: rounds, faults: []string{fault}} }

// scripts/slow.sh runs each test function on cores of its own, so these are many and short.
func TestRandomFaults(t *testing.T)                   { runRandom(t, 1, options{rounds: 3}) }
func TestSequencersForget(t *testing.T)               { runRandom(t, 2, only(1, "forget")) }
func TestABlackout(t *testing.T)                      { runRandom(t, 3, only(1, "blackout")) }
func TestALoneEntry(t *testing.T)                     { runRandom(t, 4, only(1, "lone-entry")) }
func TestAGatewaysLaneIsStruck(t *testing.T)          { runRandom(t, 12, only(1, "lane-in-flight")) }
func TestALaneWithABacklogIsStruck(t *testing.T)      { runRandom(t, 10, only(1, "lane-backlog")) }
func TestTheOthersGoOnWhileDisksHang(t *testing.T)    { runRandom(t, 1, only(2, "hanging-disk")) }
func TestTheOthersGoOnDuringPartialCuts(t *testing.T) { runRandom(t, 2, only(2, "partial-cut")) }
func TestAGroupReturnsFromALongOutage(t *testing.T)   { runRandom(t, 1, only(1, "long-outage")) }

func TestRandomFaultsBesideTheAbuser(t *testing.T) {
	runRandom(t, 5, options{rounds: 1, clients: clients{abuser: true}})
}

func TestReceiptsOutlastHistorysWriter(t *testing.T) { // three nodes with a store each
	runRandom(t, 8, options{rounds: 1, faults: []string{"kill-writer"}, retention: 4 * time.Second}, oldReceipts)
}

func TestReceiptsOutlastHistorysStore(t *testing.T) { // two nodes that share a store
	runRandom(t, 5, options{rounds: 2, faults: []string{"store-away"}, retention: 4 * time.Second}, oldReceipts)
}

func TestForerunnersAreStruck(t *testing.T) {
	kept(t, performed(t, must(chosen("forerunners"))[0], 1, options{clients: clients{scale: 0.5}}))
}

func TestOrdersExpireAmidFaults(t *testing.T) {
	kept(t, performed(t, must(chosen("deadlines"))[0], 1, options{clients: clients{scale: 0.3}}))
}

func TestStreamsResumeWhileGatewaysAreKilled(t *testing.T) {
	kept(t, performed(t, must(chosen("streams"))[0], 1, options{clients: clients{scale: 0.3}}))
}

func TestAStarvedGatewayForwardsAmidFaults(t *testing.T) {
	r := performed(t, must(chosen("forwarding"))[0], 1, options{clients: clients{scale: 0.3}})
	if kept(t, r); r.Counts["sends forwarded"] == 0 {
		t.Error("no send was forwarded")
	}
}

func TestUploadsBringAGroupAndAnEarlierTimeBack(t *testing.T) {
	kept(t, performed(t, must(chosen("uploads"))[0], 1, options{clients: clients{scale: 0.5}}))
}

// The record is of the form for separate machines. Its network has had another load before, and loses its leader meanwhile.
func TestALoadOnANetworkThatOthersBreak(t *testing.T) {
	n := testnet.Start(t, devnet.Config{Shape: cluster.Shape{Groups: 3, Replicas: 1, Gateways: 2}})
	n.Client(0).Call("eth_sendRawTransactionSync", testnet.Call(purse(0), nil))
	n.UnderLoad(func() { n.Do(launch.Kill, launch.Leader) }, "-shared", "-scale", "0.3", "-rovers", "-flood", "40", "-duration", "3s")
}

// The judge passes a run without faults, and notices each of the lies that are then told in its record.
func TestTheJudgeNoticesEveryLie(t *testing.T) {
	r := performed(t, scenarios[0], 1, options{clients: clients{scale: 0.5}})
	kept(t, r)
	if err := falsify(r, t.Output()); err != nil {
		t.Error(err)
	}
}

// hotPool is a load under which most predictions rest on others.
var hotPool = options{rounds: 2, faults: []string{"pause"}, rtt: 2 * time.Millisecond, clients: clients{scale: 0.2, workload: workload.Config{Workload: "hot-pool", Rate: 500}}}

func TestWrongPredictionsAreHarmless(t *testing.T) {
	o := hotPool
	o.binary = plant.Build(t, t.TempDir(), []edit{wrongPredictions})
	runRandom(t, 1, o)
}

// Bug 177. A node of any role whose runs are wrong gives no wrong receipt or value, and is stopped.
func TestPlantedWrongRuns(t *testing.T) {
	binary := plant.Build(t, t.TempDir(), wrongRuns)
	start := func(t *testing.T, wrong string) wrongNetwork {
		t.Parallel()
		n := testnet.Start(t, devnet.Config{Binary: binary, Shape: cluster.Shape{Gateways: 2, Lanes: 1, Forerunners: 2, Groups: 1, Replicas: 3, History: 2},
			Env: []string{"WEFT_WRONG=" + wrong}, Genesis: map[common.Address]cluster.Account{plantedCounter: {Code: common.FromHex("5f546001015f55")}}})
		return wrongNetwork{n, health.NewMonitor(n.Operator), n.Clients(20 * time.Second)}
	}
	t.Run("in a gateway", func(t *testing.T) {
		n := start(t, "gateway-1")
		n.until("gateway-1 is in quarantine", func() { _ = n.send(1, 1) }) // it may be stopped at any moment
		expectOnlyTheOther := func() {
			if n.until("weft node clear gateway-1", func() {}); n.send(1, 1) == nil {
				t.Error("the stopped gateway gave a receipt")
			}
			n.Must(n.send(0, 1))
		}
		expectOnlyTheOther()
		n.Do(launch.Kill, "gateway-1")
		n.Do(launch.Start, "gateway-1")
		time.Sleep(2 * time.Second) // in which it would have started, and the last report has aged
		expectOnlyTheOther()
	})
	t.Run("in a lane", func(t *testing.T) {
		const chain = 20 // so many nonces at once go to the lane
		n := start(t, "lane-0")
		n.until("lane-0 is in quarantine", func() { _ = n.send(0, chain) })
		n.until("weft node clear lane-0", func() {})
		if n.Must(errors.Join(n.send(0, chain), n.send(1, chain))); n.shows("clear gateway") {
			t.Error("a gateway was blamed too")
		}
	})
	t.Run("in a forerunner", func(t *testing.T) {
		n := start(t, "forerunner-1")
		n.until("forerunner-1 is in quarantine", func() { n.Must(n.send(0, 1)) })
		n.Must(n.send(1, 20))
	})
	t.Run("in a gateway that makes another's second runs", func(t *testing.T) {
		n := start(t, "gateway-1")
		n.Do(launch.Kill, "forerunner-0")
		n.Do(launch.Kill, "forerunner-1")
		n.until("gateway-1 is in quarantine", func() { n.Must(n.send(0, 1)) })
		if n.Must(n.send(0, 20)); n.shows("clear gateway-0") {
			t.Error("the other gateway was blamed too")
		}
	})
	for name, wrong := range map[string]string{"in a runner": "host-0-0", "in a replica": "host-0-1", "in history": "history-0"} {
		t.Run(name, func(t *testing.T) {
			n := start(t, wrong)
			if wrong == "host-0-1" { // it runs little until it has to take over
				n.Do(launch.Kill, "host-0-0")
			}
			var count int64
			countOne := func() {
				n.clients[0].MustSend(testnet.Sign(testnet.NewKey(), 0, &plantedCounter, nil))
				count++
				if got := common.HexToHash(n.clients[0].Call("eth_getStorageAt", plantedCounter, "0x0", "latest").Str); got.Big().Cmp(big.NewInt(count)) != 0 {
					t.Fatalf("after %d calls the counter has %v", count, got)
				}
			}
			n.until(wrong+" is in quarantine", countOne)
			if countOne(); n.shows("clear gateway") {
				t.Error("a gateway was blamed too")
			}
		})
	}
}

var plantedCounter = common.Address{0xc0}

type wrongNetwork struct {
	*testnet.Net
	monitor *health.Monitor
	clients []*testnet.Client
}

// shows reports whether weft status would show the words.
func (n wrongNetwork) shows(words string) bool {
	return slices.ContainsFunc(n.monitor.Look().Problems, func(p health.Problem) bool { return strings.Contains(p.Text, words) })
}

func (n wrongNetwork) until(words string, step func()) {
	n.Until("the status says "+words, func() bool { step(); return n.shows(words) })
}

// send waits for the receipts of a new sender's empty transactions, and fails the test if one is wrong.
func (n wrongNetwork) send(gateway, count int) error {
	key, failures := testnet.NewKey(), make([]error, count)
	inParallel(count, count, func(nonce int) {
		receipt, err := n.clients[gateway].Try("eth_sendRawTransactionSync", testnet.Dev.Sign(key, uint64(nonce), &common.Address{0xcc}, 21_000, nil))
		if failures[nonce] = err; err == nil && receipt.Get("gasUsed").Str != "0x5208" {
			n.T.Errorf("a wrong receipt: %s", receipt.Raw)
		}
	})
	return errors.Join(failures...)
}

func TestALoneEntryWithoutForerunners(t *testing.T) {
	o := only(1, "lone-entry")
	o.scale, o.workload.Rate, o.binary = 0.5, 100, plant.Build(t, t.TempDir(), []edit{noForerunners})
	kept(t, performed(t, must(chosen("random"))[0], 4, o))
}
