package bench

import (
	"context"
	"io"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/core"
	"golang.org/x/sync/errgroup"

	"weft.dev/weft/internal/platform/clocktest"
)

// withOthers has another generator join for each writer, which gets its progress.
func withOthers(ctx context.Context, t *testing.T, config *Config, progress ...io.Writer) (finish func() error) {
	listener := clocktest.Listen(t)
	config.Generators = Generators{listener, 1 + len(progress)}
	var joined errgroup.Group
	for _, w := range progress {
		own := Defaults()
		own.RPC, own.Network, own.Progress = config.RPC, config.Network, w
		joined.Go(func() error { return Join(ctx, listener.Addr().String(), own) })
	}
	return func() error {
		listener.Close()
		return joined.Wait()
	}
}

func TestSeveralGeneratorsSendOneLoadOnce(t *testing.T) {
	if clocktest.Run(t, TestSeveralGeneratorsSendOneLoadOnce) {
		return
	}
	alone := run(t, new(fake).start(t, true))

	sends := 0
	config := (&fake{beforeSend: func(*core.Message) error { sends++; return nil }}).start(t, true)
	finish := withOthers(t.Context(), t, &config, io.Discard, io.Discard)
	shared := run(t, config)
	if wantClean(t, shared, 0); shared.Waits.Count != alone.Waits.Count || sends > shared.Waits.Count+shared.Resends {
		t.Errorf("%d transactions in %d sends; one generator had %d", shared.Waits.Count, sends, alone.Waits.Count)
	}
	wantClean(t, run(t, config), 0) // they stay for the next run
	if err := finish(); err != nil {
		t.Error(err)
	}
}

func TestEveryGeneratorsReceiptsAreChecked(t *testing.T) {
	if clocktest.Run(t, TestEveryGeneratorsReceiptsAreChecked) {
		return
	}
	config := (&fake{onReceipt: func(r *fakeReceipt) { r.GasUsed++ }}).start(t, true)
	defer withOthers(t.Context(), t, &config, io.Discard, io.Discard)()
	if r := run(t, config); r.Mismatches.Count != r.Waits.Count {
		t.Errorf("%d of %d wrong receipts were found", r.Mismatches.Count, r.Waits.Count)
	}
}

func TestEachRateAfterOneSetupIsReportedAndCheckedByItself(t *testing.T) {
	if clocktest.Run(t, TestEachRateAfterOneSetupIsReportedAndCheckedByItself) {
		return
	}
	node, loads := new(fake), 0
	node.onReceipt = func(r *fakeReceipt) {
		if loads == 1 {
			r.GasUsed++
		}
	}
	config := node.start(t, true)
	config.Release = true
	config.Loaded = func(*Report) {
		node.mu.Lock()
		defer node.mu.Unlock()
		loads++
	}
	defer withOthers(t.Context(), t, &config, io.Discard)()
	rates := []float64{300, 1500, 700}
	reports, err := RunRates(t.Context(), config, rates...)
	if err != nil || len(reports) != len(rates) {
		t.Fatalf("%d reports, %v", len(reports), err)
	}
	for i, r := range reports {
		due := rates[i] * config.Load.Duration.Seconds() // the seed is fixed, and so is the count
		if r.Load.Rate != rates[i] || math.Abs(float64(r.Waits.Count)-due) > due/3 || r.Waits.Failed > 0 || r.Checked.Receipts != r.Waits.Count {
			t.Errorf("at %v tx/s: %s", rates[i], r.Summary())
		}
		if wrong := reports[1].Waits.Count; r.Mismatches.Count != wrong {
			t.Errorf("%d receipts were wrong, and %d mismatches were found: %v", wrong, r.Mismatches.Count, r.Mismatches.First)
		}
	}
}

func TestNoRateFollowsOneThatOverloadedTheNetwork(t *testing.T) {
	if clocktest.Run(t, TestNoRateFollowsOneThatOverloadedTheNetwork) {
		return
	}
	config := new(fake).start(t, true)
	config.LastRatePast = time.Microsecond
	reports, err := RunRates(t.Context(), config, 1000, 2000)
	if err != nil || len(reports) != 1 {
		t.Fatalf("%d reports, %v", len(reports), err)
	}
	wantClean(t, reports[0], 0)
}

func TestEveryGeneratorsCallsAreChecked(t *testing.T) {
	if clocktest.Run(t, TestEveryGeneratorsCallsAreChecked) {
		return
	}
	answered := 0
	config := (&fake{onValue: func(method string, value []byte) {
		if method == "call" {
			answered++
			value[0] ^= byte(answered % 2)
		}
	}}).start(t, true)
	config.Load.Workload, config.Load.Duration, config.Calls = "mint", time.Second/2, 180 // the fake's past is its present
	defer withOthers(t.Context(), t, &config, io.Discard, io.Discard)()
	if r := run(t, config); r.Calls.Count != 90 || r.Checked.Calls != 90 || r.Mismatches.Count != 45 {
		t.Errorf("of %d calls, %d were checked and %d found wrong; want 90, 90 and 45", r.Calls.Count, r.Checked.Calls, r.Mismatches.Count)
	}
}

type writerFunc func(string)

func (f writerFunc) Write(line []byte) (int, error) { f(string(line)); return len(line), nil }

func TestAGeneratorThatDiesFailsTheRun(t *testing.T) {
	if clocktest.Run(t, TestAGeneratorThatDiesFailsTheRun) {
		return
	}
	config := new(fake).start(t, true)
	config.Load.Rate, config.Load.Duration = 100, 2*time.Second
	ctx, kill := context.WithCancel(t.Context())
	defer kill()
	defer withOthers(ctx, t, &config, writerFunc(func(line string) {
		if strings.Contains(line, "in flight") {
			kill()
		}
	}))()
	if r, err := Run(t.Context(), config); err == nil || !strings.Contains(err.Error(), "the generator at") {
		t.Errorf("got %+v, %v", r, err)
	}
}

func TestALoadThatCannotHoldEndsEarlyAndIsStillChecked(t *testing.T) {
	if clocktest.Run(t, TestALoadThatCannotHoldEndsEarlyAndIsStillChecked) {
		return
	}
	config := new(fake).start(t, true)
	config.Load.Rate, config.Load.Duration, config.GiveUpPast = 300, time.Minute, time.Nanosecond
	r := run(t, config)
	if wantClean(t, r, 0); !r.GaveUp || r.Waits.Count > 300*30 || r.Yardstick.Transactions != r.Waits.Count {
		t.Errorf("gave up: %v, after %d transactions; %+v", r.GaveUp, r.Waits.Count, r.Yardstick)
	}
}

func TestAMissingCounterIsNotAZero(t *testing.T) {
	got := perTx(map[string]float64{"weft_gateway_evm_runs_total": 300, "weft_gateway_voids_total": 0}, 200).String()
	if want := "1.50 EVM runs, n/a serial round trips, 0.00% void"; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}
