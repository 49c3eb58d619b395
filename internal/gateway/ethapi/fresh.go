package ethapi

import (
	"encoding/json"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/gateway/chain"
)

const (
	// A receipt is kept for one or two generations, each of which ends at freshFor or freshBytes.
	freshFor   = time.Second
	freshBytes = 16 << 20
	// maxFreshLogBytes leaves out the receipts that would push out many others.
	maxFreshLogBytes = 32 << 10
)

// freshReceipts keeps the receipts of eth_sendRawTransaction for a moment. Most clients ask
// for one as soon as they have its hash, and finding it in the log takes four round trips.
type freshReceipts struct {
	mu         sync.Mutex
	young, old map[common.Hash]json.RawMessage
	since      time.Time // of young
	bytes      int       // in young
}

// keep takes a final receipt.
func (f *freshReceipts) keep(r Receipt, now time.Time) {
	size := chain.ReceiptBytes(r.Outcome.Output, r.Outcome.Logs)
	if size > maxFreshLogBytes {
		return
	}
	text := r.AppendJSON(nil)
	f.mu.Lock()
	defer f.mu.Unlock()
	f.age(now)
	f.young[r.Tx.Hash], f.bytes = text, f.bytes+cap(text)
}

// find returns nil unless it has the receipt.
func (f *freshReceipts) find(hash common.Hash, now time.Time) json.RawMessage {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.age(now); f.young[hash] != nil {
		return f.young[hash]
	}
	return f.old[hash]
}

func (f *freshReceipts) age(now time.Time) {
	if age := now.Sub(f.since); age >= freshFor || f.bytes >= freshBytes {
		if f.old = f.young; age >= 2*freshFor {
			f.old = nil
		}
		f.young, f.since, f.bytes = map[common.Hash]json.RawMessage{}, now, 0
	}
}
