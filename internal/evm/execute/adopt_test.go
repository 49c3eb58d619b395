package execute_test

import (
	"reflect"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/evm/execute"
	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/model/stored"
)

func TestAToldOutcomeIsTakenOnlyAsTheSettlementHasIt(t *testing.T) {
	contract := common.Address{0xc0}
	code := program.New().Op(vm.GAS, vm.PUSH0, vm.SSTORE, vm.GAS).Push(3).Op(vm.PUSH0, vm.LOG1).Bytes()
	claims := entry.Claims{{Key: entry.Key{Address: contract, Kind: entry.Code}, Group: 2}, {Key: entry.Key{Address: contract}, Write: true, Group: 2}}
	e := &entry.Entry{Place: entry.Place{Position: 5, Rules: compat.Rules.Newest}, Attempt: entry.Attempt{Claims: claims, LogClaim: 1}}
	work := &entry.Work{Entry: e, Inputs: []common.Hash{crypto.Keccak256Hash(code), {}}}
	run := func() *entry.Outcome {
		return execute.New(1).Run(work, &evm.Message{To: &contract, Nonce: 1, Gas: 100_000}, func(common.Hash) ([]byte, bool) { return code, true })
	}
	asStored := func(o *entry.Outcome) []byte { return stored.AppendResult(nil, new(protocol.ResultOf(e, o, 2))) }
	want := run()
	for name, c := range map[string]struct {
		spoil   func(*entry.Outcome)
		isTaken bool
	}{
		"nothing":            {func(*entry.Outcome) {}, true},
		"the digest":         {func(o *entry.Outcome) { o.Digest++ }, true},
		"an event's group":   {func(o *entry.Outcome) { o.Logs[0].Group++ }, true},
		"a key's group":      {func(o *entry.Outcome) { o.Changes[0].Group++ }, true},
		"a value":            {func(o *entry.Outcome) { o.Changes[0].After[0]++ }, false},
		"the changes":        {func(o *entry.Outcome) { o.Changes = nil }, false},
		"the verdict":        {func(o *entry.Outcome) { o.Verdict = entry.Reverted }, false},
		"the gas":            {func(o *entry.Outcome) { o.GasUsed++ }, false},
		"the growth":         {func(o *entry.Outcome) { o.Growth.Permanent++ }, false},
		"the output":         {func(o *entry.Outcome) { o.Output = []byte{1} }, false},
		"the code":           {func(o *entry.Outcome) { o.Code = [][]byte{{1}} }, false},
		"a topic":            {func(o *entry.Outcome) { o.Logs[0].Topics[0][0]++ }, false},
		"an event's address": {func(o *entry.Outcome) { o.Logs[0].Address[0]++ }, false},
	} {
		told := run()
		c.spoil(told)
		got := execute.New(1).Adopt(work, told.AppendRun(nil), want.Digest)
		if (got != nil) != c.isTaken || got != nil && !reflect.DeepEqual(asStored(got), asStored(want)) {
			t.Errorf("the teller has spoiled %s, and the outcome is %+v", name, got)
		}
	}
}
