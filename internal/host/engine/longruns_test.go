package engine

import (
	"testing"
	"testing/synctest"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/evm/execute"
	"weft.dev/weft/internal/host/schedule"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/platform/codecache"
)

func TestOnlyLongRunsWaitForEachOther(t *testing.T) {
	// task has all the gas that there is, and spends it if its code is a loop.
	task := func(code ...byte) (*schedule.Task, *codeReader) {
		contract := common.Address{0xc0}
		claims := entry.Claims{{Key: entry.Key{Address: contract, Kind: entry.Code}}}
		work := entry.Work{Entry: &entry.Entry{Attempt: entry.Attempt{Claims: claims}}, Inputs: []common.Hash{crypto.Keccak256Hash(code)}}
		message := &evm.Message{From: common.Address{0xa0}, To: &contract, Nonce: 1, Gas: evm.MaxTxGas}
		e := &Engine{Series: &Series{code: codecache.New(codeCacheBytes)}}
		e.code.Add(work.Inputs[0], code)
		return &schedule.Task{Work: work, Data: message}, &codeReader{engine: e}
	}
	synctest.Test(t, func(t *testing.T) {
		busy := make(longRuns, 1)
		busy <- struct{}{}
		outcomes := make(chan *entry.Outcome, 2)
		for _, code := range [][]byte{{0x5b, 0x5f, 0x56}, {0}} {
			next, reader := task(code...)
			go func() { outcomes <- busy.run(execute.New(1), next, reader) }()
		}
		if synctest.Wait(); len(outcomes) != 1 || (<-outcomes).Verdict != entry.Committed {
			t.Fatal("it is not just the light entry that has run")
		}
		<-busy
		if o := <-outcomes; o.Verdict != entry.Reverted || o.GasUsed != evm.MaxTxGas || len(busy) > 0 {
			t.Errorf("the long one ended with %+v", o)
		}
	})
}
