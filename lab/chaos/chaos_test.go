package chaos

import (
	"bytes"
	"encoding/json"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/lab/checker"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestSeeds(t *testing.T) {
	runSeeds(t, []Config{
		{Load: Load{Seed: 1}, Rounds: 3},
		{Load: Load{Seed: 2}, Rounds: 1, Faults: []string{"forget"}},
		{Load: Load{Seed: 3}, Rounds: 1, Faults: []string{"blackout"}},
		{Load: Load{Seed: 4}, Rounds: 1, Faults: []string{"lone-entry"}},
		{Load: Load{Seed: 12}, Rounds: 1, Faults: []string{"lane-in-flight"}}, // the lane is a gateway's
		{Load: Load{Seed: 10}, Rounds: 1, Faults: []string{"lane-backlog"}},   // it is a node of its own
	})
}

func runSeeds(t *testing.T, configs []Config) {
	binary, err := devnet.BuildLab(t.Context(), t.TempDir())
	must(t, err)
	for _, config := range configs {
		t.Run(fmt.Sprint(config.Seed, config.Faults), func(t *testing.T) {
			config.Rate, config.Binary, config.Dir, config.Progress = 100, binary, filepath.Join(t.TempDir(), "run"), t.Output()
			result, err := Run(t.Context(), config)
			must(t, err)
			must(t, result.Err())
			t.Log(result.Counts)
			if result.Counts.VoidsInFaults == 0 || result.Counts.Offers == 0 || result.Duplicates == 0 || result.Verdicts[checker.P6].Checks == 0 {
				t.Errorf("the run was too tame: %v, %d duplicates", result.Counts, result.Duplicates)
			}
		})
	}
}

var historyRuns = []Config{
	{Load: Load{Seed: 8, Rate: 100, Retention: 4 * time.Second}, Rounds: 1, Faults: []string{"kill-writer"}}, // three nodes with a store each
	{Load: Load{Seed: 5, Rate: 100, Retention: 4 * time.Second}, Rounds: 2, Faults: []string{"store-away"}},  // two that share one
}

func TestEveryReceiptOutlastsTheFaultsOfHistory(t *testing.T) {
	binary, err := devnet.BuildLab(t.Context(), t.TempDir())
	must(t, err)
	for _, config := range historyRuns {
		t.Run(config.Faults[0], func(t *testing.T) {
			t.Parallel()
			config.Binary, config.Dir, config.Progress = binary, filepath.Join(t.TempDir(), "run"), t.Output()
			result, err := Run(t.Context(), config)
			must(t, err)
			must(t, result.Err())
			if result.Counts.OldReceipts == 0 {
				t.Errorf("the run was too tame: %v", result.Counts)
			}
		})
	}
}

// TestARecordAlone records while a fault comes from outside, and then falsifies the record in one way after another.
func TestARecordAlone(t *testing.T) {
	dir := t.TempDir()
	binary, err := devnet.BuildLab(t.Context(), dir)
	must(t, err)
	network, err := devnet.Start(t.Context(), devnet.Config{Dir: dir, Binary: binary, Shape: cluster.Shape{Groups: 3, Replicas: 1, Gateways: 2}})
	must(t, err)
	defer network.Stop()
	honest, err := Record(t.Context(), Load{Seed: 3, Rate: 100}, network.URLs(), 3*time.Second, func() {
		_, err := network.Do(t.Context(), launch.Kill, launch.Leader)
		must(t, err)
	})
	must(t, err)
	path := filepath.Join(dir, RecordFile)
	must(t, honest.Save(path))

	// last returns the last call of a method that has a result which contains some text.
	last := func(r *checker.Record, method, text string) *checker.Call {
		for _, call := range slices.Backward(r.Calls) {
			if call.Method == method && call.Found() && bytes.Contains(call.Result, []byte(text)) {
				return call
			}
		}
		panic("the record has no " + method + " with " + text)
	}
	failUnderAFault := func(r *checker.Record, strikesItsGateway bool) {
		read := *last(r, "eth_getBalance", "")
		read.Start, read.End, read.Result, read.Error = checker.Now(), checker.Now(), nil, "timed out"
		read.Params = []json.RawMessage{read.Params[0], []byte(`"latest"`)}
		excused := &checker.Outage{Group: checker.NoGroup, Judged: read.End}
		if strikesItsGateway {
			excused.Gateways = []int{read.Gateway}
		}
		r.Calls, r.Faults = append(r.Calls, &read), append(r.Faults, checker.Fault{Start: read.Start, End: read.End.Add(time.Second), Outage: excused})
	}
	for _, lie := range []struct {
		name   string
		breaks []checker.Promise
		tell   func(*checker.Record)
	}{
		{"none", nil, func(*checker.Record) {}},
		{"a receipt vanishes", []checker.Promise{checker.P1}, func(r *checker.Record) {
			again := *last(r, "eth_getTransactionReceipt", "position")
			again.Start, again.End, again.Result = checker.Now(), checker.Now(), json.RawMessage("null")
			r.Calls = append(r.Calls, &again)
		}},
		{"a receipt vanishes after the retention", []checker.Promise{checker.P1}, func(r *checker.Record) {
			again := *last(r, "eth_getTransactionReceipt", "position")
			again.Start, again.End, again.Result = checker.Now().Add(time.Hour), checker.Now().Add(time.Hour), json.RawMessage("null")
			r.Calls, r.Retention = append(r.Calls, &again), time.Minute
		}},
		{"a receipt that nobody has seen is pruned early", []checker.Promise{checker.P1}, func(r *checker.Record) {
			send, ask := *last(r, "eth_sendRawTransactionSync", "position"), *last(r, "eth_getTransactionReceipt", "position")
			send.Start, send.End, ask.Start, ask.End = checker.Now(), checker.Now(), checker.Now(), checker.Now()
			hash, _ := json.Marshal(crypto.Keccak256Hash([]byte{1}))
			send.Params, send.Result, send.Error = []json.RawMessage{[]byte(`"0x01"`)}, nil, "timed out"
			ask.Params, ask.Result, ask.Error = []json.RawMessage{hash}, nil, "pruned"
			r.Calls = append(r.Calls, &send, &ask)
		}},
		{"all receipts agree on a wrong status", []checker.Promise{checker.P2, checker.P6}, func(r *checker.Record) {
			for _, call := range r.Calls {
				call.Result = bytes.ReplaceAll(call.Result, []byte(`"status":"0x1"`), []byte(`"status":"0x0"`))
			}
		}},
		{"a slot is wrong", []checker.Promise{checker.P3}, func(r *checker.Record) {
			last(r, "eth_getStorageAt", "").Result = json.RawMessage(`"0x` + strings.Repeat("5", 64) + `"`)
		}},
		{"logs are missing", []checker.Promise{checker.P3}, func(r *checker.Record) {
			last(r, "eth_getLogs", "topics").Result = json.RawMessage("[]")
		}},
		{"a duplicate is refused", []checker.Promise{checker.P4}, func(r *checker.Record) {
			again := *last(r, "eth_sendRawTransactionSync", "position")
			again.Result, again.Code, again.Error = nil, 5, "nonce too low"
			r.Calls = append(r.Calls, &again)
		}},
		{"a read fails while a disk hangs", []checker.Promise{checker.P5}, func(r *checker.Record) { failUnderAFault(r, false) }},
		{"a read fails while its own gateway's disk hangs", nil, func(r *checker.Record) { failUnderAFault(r, true) }},
		{"nothing runs after healing", []checker.Promise{checker.P5}, func(r *checker.Record) { r.Healed = checker.Now() }},
		{"there are receipts without a quorum", []checker.Promise{checker.P7}, func(r *checker.Record) {
			r.Faults = append(r.Faults, checker.Fault{End: checker.Now(), Stall: true})
		}},
	} {
		r, err := checker.LoadRecord(path)
		must(t, err)
		lie.tell(r)
		report, err := checker.Check(r)
		must(t, err)
		if !slices.Equal(report.Broken(), lie.breaks) {
			t.Errorf("%s: %v broken, want %v: %v", lie.name, report.Broken(), lie.breaks, (&Result{Report: report}).Err())
		}
	}
}
