package bench

import (
	"context"
	"io"
	"math"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/lab/probe"
)

func run(t *testing.T, config Config) *Report {
	t.Helper()
	report, err := Run(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	return report
}

func wantClean(t *testing.T, r *Report, failed int) {
	t.Helper()
	if c := r.Checked; r.Mismatches.Count > 0 || r.Waits.Failed != failed || c.Receipts != r.Waits.Count || c.Receipts < 100 || c.Values != c.OfValues || c.Digests != 12 {
		t.Errorf("%s; %+v; %v", r.Summary(), c, r.Mismatches.First)
	}
}

func TestAnHonestNodePasses(t *testing.T) {
	if clocktest.Run(t, TestAnHonestNodePasses) {
		return
	}
	for name, change := range map[string]func(*Config){
		"check afterwards": func(*Config) {},
		"check live":       func(c *Config) { c.CheckLive = true },
		"closed loop":      func(c *Config) { c.Window = 8 },
		"one sender":       func(c *Config) { c.Load.Workload = "one-sender" },
		"reads":            func(c *Config) { c.Load.Workload, c.Calls = "mint", 100 }, // the fake's past is its present
	} {
		t.Run(name, func(t *testing.T) {
			config := new(fake).start(t, true)
			change(&config)
			wantClean(t, run(t, config), 0)
		})
	}
	t.Run("over HTTP, twice with one seed", func(t *testing.T) {
		config := new(fake).start(t, false)
		wantClean(t, run(t, config), 0)
		wantClean(t, run(t, config), 0)
	})
}

func TestAReleasedNodeIsAskedNothingMoreAndItsLieIsFound(t *testing.T) {
	if clocktest.Run(t, TestAReleasedNodeIsAskedNothingMoreAndItsLieIsFound) {
		return
	}
	for _, lies := range []int{0, 1} {
		toTell := lies
		node := &fake{onValue: func(method string, value []byte) {
			if toTell > 0 && method == "storage" {
				value[31], toTell = value[31]^1, 0
			}
		}}
		config := node.start(t, true)
		config.Release = true
		r := run(t, config)
		if !node.released || node.askedSince > 0 || r.Mismatches.Count != lies || r.Checked.Receipts != r.Waits.Count || r.Checked.Values < r.Checked.OfValues*9/10 {
			t.Errorf("%d lies, %d questions after the release: %+v, %v", lies, node.askedSince, r.Checked, r.Mismatches.First)
		}
	}
}

func TestReceiptsAreCheckedEvenIfTheNodeThenAnswersNothing(t *testing.T) {
	if clocktest.Run(t, TestReceiptsAreCheckedEvenIfTheNodeThenAnswersNothing) {
		return
	}
	node := &fake{down: true, onReceipt: func(r *fakeReceipt) { r.GasUsed++ }}
	r, err := Run(t.Context(), node.start(t, true))
	if err == nil || r == nil {
		t.Fatalf("got %v, %v; want both a report and an error", r, err)
	}
	if r.Waits.Count == 0 || r.Mismatches.Count != r.Waits.Count {
		t.Errorf("%d of %d wrong receipts were found", r.Mismatches.Count, r.Waits.Count)
	}
}

func TestOnePlantedWrongValueIsFound(t *testing.T) {
	if clocktest.Run(t, TestOnePlantedWrongValueIsFound) {
		return
	}
	// Each lie reports whether it found something to change, and is told only once.
	receipt := func(lie func(*fakeReceipt) bool) *fake {
		told := false
		return &fake{onReceipt: func(r *fakeReceipt) { told = told || len(r.Logs) > 1 && lie(r) }}
	}
	value := func(of string) *fake {
		told := false
		return &fake{onValue: func(method string, value []byte) {
			if !told && method == of && len(value) > 0 {
				value[len(value)-1], told = value[len(value)-1]^1, true
			}
		}}
	}
	for name, test := range map[string]struct {
		node *fake
		want string
	}{
		"status":    {receipt(func(r *fakeReceipt) bool { r.Status = 0; return true }), "the receipt says"},
		"gas":       {receipt(func(r *fakeReceipt) bool { r.GasUsed++; return true }), "the receipt says"},
		"log data":  {receipt(func(r *fakeReceipt) bool { r.Logs[1].Data[31]++; return true }), "the receipt says"},
		"log topic": {receipt(func(r *fakeReceipt) bool { r.Logs[0].Topics[1][31]++; return true }), "the receipt says"},
		"log order": {receipt(func(r *fakeReceipt) bool { r.Logs[0], r.Logs[1] = r.Logs[1], r.Logs[0]; return true }), "the receipt says"},
		"address":   {receipt(func(r *fakeReceipt) bool { r.ContractAddress = &common.Address{1}; return true }), "the receipt says"},
		"position":  {receipt(func(r *fakeReceipt) bool { r.Position -= 2; return true }), "position"},
		"storage":   {value("storage"), "eth_getStorageAt"},
		"code":      {value("code"), "eth_getCode"},
		"balance":   {value("balance"), "eth_getBalance"},
		"nonce":     {value("nonce"), "eth_getTransactionCount"},
		"digest":    {value("digest"), "digest"},
		"call":      {value("call"), "eth_call"},
	} {
		t.Run(name, func(t *testing.T) {
			config := test.node.start(t, true)
			if name == "call" {
				config.Load.Workload, config.Calls = "mint", 100
			}
			found := run(t, config).Mismatches
			spreads := name == "position" || name == "digest"
			if found.Count == 0 || found.Count > 1 && !spreads || !strings.Contains(found.First[0], test.want) {
				t.Errorf("found %d mismatches: %q", found.Count, found.First)
			}
		})
	}
}

func TestBrokenConnectionsLoseNothing(t *testing.T) {
	if clocktest.Run(t, TestBrokenConnectionsLoseNothing) {
		return
	}
	node := new(fake)
	node.onReceipt = func(r *fakeReceipt) { // the transaction has run, and its answer is lost
		if r.Position%200 == 0 {
			for _, conn := range node.conns {
				conn.Close()
			}
		}
	}
	report := run(t, node.start(t, true))
	wantClean(t, report, 0)
	if report.Resends == 0 {
		t.Error("nothing had to be sent again")
	}
}

func TestARequestWithoutAnAnswerIsGivenUpAndSentAgain(t *testing.T) {
	if clocktest.Run(t, TestARequestWithoutAnAnswerIsGivenUpAndSentAgain) {
		return
	}
	var seen sync.Map
	var ignored atomic.Int64
	// It never answers the first request for a transaction, as if that had gone to a paused gateway.
	node := &fake{onRequest: func(raw []byte, timeoutMs *int) {
		if timeoutMs == nil || *timeoutMs != 500 {
			return
		}
		if _, again := seen.LoadOrStore(string(raw), true); !again {
			ignored.Add(1)
			<-t.Context().Done()
		}
	}}
	config := node.start(t, true)
	config.Load.Senders, config.ResendAfter = 10_000, 500*time.Millisecond
	finish := withOthers(t.Context(), t, &config, io.Discard)
	r := run(t, config)
	wantClean(t, r, 0)
	if n := r.Waits.Count; int(ignored.Load()) != n || r.Errors["no answer within 500ms"] < n || r.Resends < n || r.Waits.P50 < 500 {
		t.Errorf("%d of %d were ignored; %d resends, %v; %v", ignored.Load(), n, r.Resends, r.Errors, r.Waits)
	}
	if err := finish(); err != nil {
		t.Error(err)
	}
}

func TestARequestEndsOnlyOnce(t *testing.T) {
	timeouts, answers := &timeouts{after: time.Hour}, 0
	answered, unanswered := new(flight), new(flight)
	timeouts.watch(answered, func([]byte, error) { answers++ })(nil, nil)
	lateAnswer := timeouts.watch(unanswered, func([]byte, error) { answers++ })
	if early := timeouts.expire(time.Now()); len(early) > 0 {
		t.Errorf("%d expired early", len(early))
	}
	expired := timeouts.expire(time.Now().Add(time.Hour))
	lateAnswer(nil, nil)
	if len(expired) != 1 || expired[0] != unanswered || answers != 1 {
		t.Errorf("%d expired, and %d were answered", len(expired), answers)
	}
}

func TestTheRateChanges(t *testing.T) {
	if clocktest.Run(t, TestTheRateChanges) {
		return
	}
	config := new(fake).start(t, true)
	config.Load.Rate, config.Load.ThenRate, config.Load.ThenFor = 2000, 200, 500*time.Millisecond
	r := run(t, config)
	wantClean(t, r, 0)
	// The seed decides these counts, whose means are 600 and 100.
	if first, second := r.Phases[0].Waits.Count, r.Phases[1].Waits.Count; first < 520 || first > 680 || second < 70 || second > 130 || first+second != r.Waits.Count {
		t.Errorf("the phases have %d and %d of %d transactions", first, second, r.Waits.Count)
	}
}

func TestStolenTimeIsCountedOnceForEachMachine(t *testing.T) {
	nodes := []cluster.Node{{Addr: "a:1"}, {Addr: "a:2"}, {Addr: "b:1"}, {Addr: "c:1"}, {Addr: "killed:1"}, {Addr: "started:1"}}
	at := func(total, stolen float64) probe.Metrics {
		return probe.Metrics{probe.MetricCores: 8, probe.MetricMachineCPU: total, probe.MetricStolen: stolen}
	}
	before := []probe.Metrics{at(100, 50), at(100, 50), at(900, 0), at(0, 0), at(100, 1), nil}
	after := []probe.Metrics{at(200, 51), at(200, 51), at(1100, 60), at(100, 2), nil, at(100, 90)}
	want := "5, with 40 cores; stolen CPU time 2.0% on the median one, and at worst 30.0% on b, 2.0% on c, 1.0% on a"
	if got := measureMachines(nodes, before, after).String(); got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestARefusalIsInfinitelySlowAndStrandsNobody(t *testing.T) {
	if clocktest.Run(t, TestARefusalIsInfinitelySlowAndStrandsNobody) {
		return
	}
	refused := false
	node := &fake{beforeSend: func(*core.Message) error {
		if !refused {
			refused = true
			return refusal(5)
		}
		return nil
	}}
	report := run(t, node.start(t, true))
	wantClean(t, report, 1)
	if !math.IsInf(float64(report.Waits.Max), 1) {
		t.Errorf("the longest wait is %v", report.Waits.Max)
	}
}

func TestTheSplitFindsWhatAFaultDelays(t *testing.T) {
	if clocktest.Run(t, TestTheSplitFindsWhatAFaultDelays) {
		return
	}
	node, down := new(fake), -1
	node.beforeSend = func(msg *core.Message) error {
		if node.GroupOf(*msg.To) == down {
			return groupDown(down)
		}
		return nil
	}
	config := node.start(t, true)
	config.Load.Senders, config.Load.Duration, config.Split = 10_000, time.Second, "pool"
	config.Events = []Event{{For: time.Second, Fault: func(_ context.Context, group int, over <-chan struct{}) error {
		set := func(group int) {
			node.mu.Lock()
			defer node.mu.Unlock()
			down = group
		}
		set(group)
		<-over
		set(-1)
		return nil
	}}}
	report := run(t, config)
	s, e := report.Split, report.Events[0]
	if e.TouchingFailed != s.Touching.Failed || e.OthersFailed > 0 || e.Named == 0 || e.Named > e.TouchingFailed || e.Backlog <= 0 {
		t.Errorf("%v, of %+v", e, s.Touching)
	}
	if s.Touching.Failed == 0 || s.Others.Failed > 0 || s.Others.Count == 0 || s.Touching.Count < 2*(s.Touching.Count+s.Others.Count)/5 {
		t.Errorf("touching %+v, others %+v", s.Touching, s.Others)
	}
}

func TestOnlyANonceBehindADelayedOneInheritsTouching(t *testing.T) {
	records := []record{
		{previous: -1, touching: true, confirmed: true, at: 0, waitMicros: 100},
		{previous: 0, confirmed: true, at: 50 * time.Microsecond, waitMicros: 60},
		{previous: 1, confirmed: true, at: 105 * time.Microsecond, waitMicros: 10},
		{previous: 2, confirmed: true, at: 200 * time.Microsecond},
	}
	spreadTouching(records)
	for i, want := range []bool{false, true, true, false} {
		if records[i].behindNonce() != want {
			t.Errorf("transaction %d: behind a nonce is %v", i, !want)
		}
	}
	for i, want := range []bool{true, true, true, false} {
		if records[i].touching != want {
			t.Errorf("transaction %d: touching is %v", i, !want)
		}
	}
}

func TestPercentilesCountFailures(t *testing.T) {
	var s sample
	for i := range 1000 {
		s.add(uint32(1000-i)*1000, i < 10)
	}
	inf := Millis(math.Inf(1))
	if got, want := s.summary(), (Waits{1000, 10, 500, 990, inf, inf}); got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
}
