package execute_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/evm/execute"
	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/lab/workload"
)

// A ledger runs a workload, and makes a task with exact claims of each transaction.
type ledger struct {
	machine *evm.Machine
	values  map[entry.Key]common.Hash
	code    map[common.Hash][]byte
}

func (l *ledger) Get(k entry.Key) (common.Hash, bool) { return l.values[k], true }

func (l *ledger) Code(_ common.Address, hash common.Hash) ([]byte, bool) { return l.code[hash], true }

func (l *ledger) run(tx *workload.Tx) (*entry.Work, *evm.Message) {
	msg := &evm.Message{From: tx.From.Address, To: tx.To, Nonce: tx.Nonce, Gas: tx.Gas, Data: tx.Data}
	if tx.Value != nil {
		msg.Value.SetFromBig(tx.Value)
	}
	t := &entry.Work{Entry: &entry.Entry{Place: entry.Place{Block: 1, Time: 1, Rules: compat.Rules.Newest}}}
	r := l.machine.Run(evm.EnvOf(&t.Entry.Place), msg, l)
	t.Entry.LogClaim = uint32(len(r.Logs))
	slices.SortStableFunc(r.Accesses, func(a, b evm.Access) int { return a.Key.Address.Cmp(b.Key.Address) })
	for _, a := range r.Accesses {
		t.Entry.Claims = append(t.Entry.Claims, entry.Claim{Key: a.Key, Write: a.After != a.Before})
		t.Inputs, l.values[a.Key] = append(t.Inputs, a.Before), a.After
	}
	for _, log := range r.Logs {
		t.Entry.Claims = append(t.Entry.Claims, entry.Claim{Key: entry.Key{Address: log.Address, Kind: entry.Logs}})
		t.Inputs = append(t.Inputs, common.Hash{})
	}
	for _, code := range r.Code {
		l.code[crypto.Keccak256Hash(code)] = code
	}
	return t, msg
}

// BenchmarkEntries turns the same 5,000 entries into outcomes over and over, so the signatures that contracts check are remembered.
// For µs/least it takes, of each hundred entries, the pass that other processes disturbed least.
func BenchmarkEntries(b *testing.B) {
	for _, name := range []string{"peak", "peak/pool", "peak/transfers", "market", "hot-pool"} {
		b.Run(strings.ReplaceAll(name, "/", "-"), func(b *testing.B) {
			chunks := slices.Collect(slices.Chunk(entriesOf(b, name, 5000), 100))
			least := slices.Repeat([]time.Duration{time.Hour}, len(chunks))
			b.ReportAllocs()
			for b.Loop() {
				for i, chunk := range chunks {
					start := time.Now()
					for _, run := range chunk {
						if run().Verdict == entry.Void {
							b.Fatal("void")
						}
					}
					least[i] = min(least[i], time.Since(start))
				}
			}
			var total time.Duration
			for _, took := range least {
				total += took
			}
			b.ReportMetric(1e6*total.Seconds()/5000, "µs/least")
			b.ReportMetric(1e6*b.Elapsed().Seconds()/5000/float64(b.N), "µs/mean")
			b.ReportMetric(0, "ns/op")
		})
	}
}

// entriesOf takes the name of a workload, or that and one of its parts, with a slash between.
func entriesOf(b *testing.B, name string, count int) (runs []func() *entry.Outcome) {
	name, part, _ := strings.Cut(name, "/")
	plan, err := workload.NewPlan(workload.Config{Workload: name, Rate: 5000, Duration: time.Hour, Senders: 5000, Contracts: 200})
	if err != nil {
		b.Fatal(err)
	}
	l := &ledger{evm.NewMachine(1), map[entry.Key]common.Hash{}, map[common.Hash][]byte{}}
	l.values[entry.Key{Address: plan.Treasury.Address, Kind: entry.Balance}] = common.BigToHash(plan.Funding)
	for _, tx := range slices.Concat(plan.Setup...) {
		l.run(&tx)
	}
	x, stream := execute.New(1), plan.Stream()
	library := func(hash common.Hash) ([]byte, bool) { return l.code[hash], true }
	for len(runs) < count {
		d := stream.Next()
		if part != "" && workload.Parts(name)[d.Part] != part {
			continue
		}
		t, msg := l.run(&d.Tx)
		runs = append(runs, func() *entry.Outcome { return x.Run(t, msg, library) })
	}
	l.values = nil
	return runs
}
