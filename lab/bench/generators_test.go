package bench

import (
	"context"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/core"
	"golang.org/x/sync/errgroup"
)

// withOthers has another generator join for each writer, which gets its progress.
func withOthers(ctx context.Context, t *testing.T, config *Config, progress ...io.Writer) (finish func() error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	config.Generators = Generators{listener, 1 + len(progress)}
	var joined errgroup.Group
	for _, w := range progress {
		own := Defaults()
		own.RPC, own.Progress = config.RPC, w
		joined.Go(func() error { return Join(ctx, listener.Addr().String(), own) })
	}
	return func() error {
		listener.Close()
		return joined.Wait()
	}
}

func TestSeveralGeneratorsSendOneLoadOnce(t *testing.T) {
	t.Parallel()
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
	t.Parallel()
	config := (&fake{onReceipt: func(r *fakeReceipt) { r.GasUsed++ }}).start(t, true)
	defer withOthers(t.Context(), t, &config, io.Discard, io.Discard)()
	if r := run(t, config); r.Mismatches.Count != r.Waits.Count {
		t.Errorf("%d of %d wrong receipts were found", r.Mismatches.Count, r.Waits.Count)
	}
}

type writerFunc func(string)

func (f writerFunc) Write(line []byte) (int, error) { f(string(line)); return len(line), nil }

func TestAGeneratorThatDiesFailsTheRun(t *testing.T) {
	t.Parallel()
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
	t.Parallel()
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
