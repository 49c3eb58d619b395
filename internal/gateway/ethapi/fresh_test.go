package ethapi

import (
	"bytes"
	"math/big"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/model/entry"
)

func TestFreshReceiptsAreBoundedInAgeAndBytes(t *testing.T) {
	var fresh freshReceipts
	start, made := time.Now(), int64(0)
	send := func(logBytes int, at time.Duration) Receipt {
		made++
		tx := &evm.Tx{Hash: common.BigToHash(big.NewInt(made)), Raw: []byte{2}}
		r := Receipt{Tx: tx, Place: &entry.Place{Position: entry.Position(made)}, Outcome: &entry.Outcome{Logs: []entry.Log{{Data: make([]byte, logBytes)}}}}
		fresh.keep(r, start.Add(at))
		return r
	}
	expect := func(what string, r Receipt, at time.Duration, want bool) {
		t.Helper()
		if got := fresh.find(r.Tx.Hash, start.Add(at)); (got != nil) != want || want && !bytes.Equal(got, r.AppendJSON(nil)) {
			t.Errorf("%s: got %s", what, got)
		}
	}
	first := send(32, 0)
	expect("at once", first, 0, true)
	expect("a large one", send(maxFreshLogBytes, 0), 0, false)
	expect("in the next generation", first, freshFor, true)
	expect("in the one after", first, 2*freshFor, false)
	expect("after a silence", send(32, 2*freshFor), 4*freshFor, false)

	first = send(32, 4*freshFor)
	for range 4 * freshBytes / maxFreshLogBytes {
		send(maxFreshLogBytes/4, 4*freshFor)
	}
	expect("behind many others", first, 4*freshFor, false)
}
