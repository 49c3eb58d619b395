package execute_test

import (
	"os"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/evm/execute"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/lab/workload"
)

// A ledger runs a workload on the interpreter, and makes a task with exact claims of each transaction.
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
	t, r := &entry.Work{Entry: new(entry.Entry)}, l.machine.Trace(evm.Env{}, msg, l, nil)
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

// BenchmarkHotPool runs the same 5,000 entries over and over.
func BenchmarkHotPool(b *testing.B) {
	plan, err := workload.NewPlan(workload.Config{
		Workload: "hot-pool", Rate: 5000, Duration: time.Second, Senders: 5000, Contracts: 1000, Uniswap: os.Getenv("WEFT_UNISWAP"),
	})
	if err != nil {
		b.Fatal(err)
	}
	l := &ledger{evm.NewMachine(1), map[entry.Key]common.Hash{}, map[common.Hash][]byte{}}
	l.values[entry.Key{Address: plan.Treasury.Address, Kind: entry.Balance}] = common.BigToHash(plan.Funding)
	for _, tx := range slices.Concat(plan.Setup...) {
		l.run(&tx)
	}
	var runs []func() *entry.Outcome
	x, stream := execute.New(1), plan.Stream()
	library := func(hash common.Hash) ([]byte, bool) { return l.code[hash], true }
	for d := stream.Next(); d != nil; d = stream.Next() {
		t, msg := l.run(&d.Tx)
		runs = append(runs, func() *entry.Outcome { return x.Run(t, msg, library) })
		x.Run(t, msg, library)
	}
	b.ReportAllocs()
	for i := 0; b.Loop(); i++ {
		if runs[i%len(runs)]().Verdict == entry.Void {
			b.Fatal("void")
		}
	}
}
