package review

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/tracing"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"
)

// A machine is one plain go-ethereum with all the state.
type machine struct {
	db    *state.StateDB
	evm   *vm.EVM
	calls []common.Address // of the last run
}

func (h *history) newMachine() *machine {
	m := &machine{db: must(state.New(types.EmptyRootHash, state.NewDatabaseForTesting()))}
	block := vm.BlockContext{
		CanTransfer: core.CanTransfer, Transfer: core.Transfer, GasLimit: 1 << 40,
		GetHash:     func(number uint64) common.Hash { return h.hashes[number] },
		BlockNumber: new(big.Int), Difficulty: new(big.Int), BaseFee: new(big.Int), BlobBaseFee: big.NewInt(1), Random: &common.Hash{},
	}
	enter := func(_ int, _ byte, _, to common.Address, _ []byte, _ uint64, _ *big.Int) {
		m.calls = append(m.calls, to)
	}
	config := *params.MergedTestChainConfig
	config.ChainID = h.chainID
	m.evm = vm.NewEVM(block, m.db, &config, vm.Config{NoBaseFee: true, Tracer: &tracing.Hooks{OnEnter: enter}})
	return m
}

func (m *machine) apply(from common.Address, to *common.Address, value *big.Int, gas uint64, data []byte) (*core.ExecutionResult, error) {
	m.calls = nil
	free := new(uint256.Int)
	return core.ApplyMessage(m.evm, &core.Message{
		From: from, To: to, Nonce: m.db.GetNonce(from), Value: uint256.MustFromBig(value), GasLimit: gas, Data: data,
		GasPrice: free, GasFeeCap: free, GasTipCap: free,
	}, nil)
}

// run executes a transaction, and returns how its receipt differs.
func (m *machine) run(s *story) error {
	r := s.receipt
	m.evm.Context.BlockNumber.SetUint64(uint64(r.BlockNumber))
	m.evm.Context.Time = uint64(r.BlockTimestamp)
	m.db.SetTxContext(s.Hash(), 0, 0)
	defer m.db.Finalise(m.evm.ChainConfig().Rules(m.evm.Context.BlockNumber, true, m.evm.Context.Time))

	result, err := m.apply(s.from, s.To(), s.Value(), s.Gas(), s.Data())
	s.calls = m.calls
	if errors.Is(err, core.ErrInsufficientFunds) && r.Status == 0 && len(r.Logs) == 0 { // included, and fails
		m.db.SetNonce(s.from, s.Nonce()+1, tracing.NonceChangeUnspecified)
		return nil
	}
	if err != nil {
		return err
	}
	if result.Failed() != (r.Status == 0) || result.UsedGas != uint64(r.GasUsed) {
		return fmt.Errorf("status %d and gas %d, but the replay has error %v and gas %d", r.Status, r.GasUsed, result.Err, result.UsedGas)
	}
	if !slices.EqualFunc(m.db.GetLogs(s.Hash(), 0, common.Hash{}, 0), r.Logs, func(a *types.Log, b event) bool {
		return a.Address == b.Address && slices.Equal(a.Topics, b.Topics) && bytes.Equal(a.Data, b.Data)
	}) {
		return errors.New("its logs are not the replay's")
	}
	return nil
}

// A reading is an answer that must hold at some position from first to last.
type reading struct {
	*call
	first, last uint64
	holds       func(*machine) bool
}

// asReading returns nil for a call that is not an answered read of state.
func (h *history) asReading(c *call) *reading {
	if !c.found() || len(c.Params) < 2 || string(c.Params[1]) == `"pending"` {
		return nil
	}
	r := &reading{call: c, first: h.floor(c.Began), last: h.ceiling(c.Ended)}
	var answer func(*machine) string
	switch address := decode[common.Address](c.Params[0]); c.Method {
	case "eth_getStorageAt":
		slot := decode[common.Hash](c.Params[1])
		answer = func(m *machine) string { return m.db.GetState(address, slot).Hex() }
	case "eth_getBalance":
		answer = func(m *machine) string { return m.db.GetBalance(address).Hex() }
	case "eth_getTransactionCount":
		answer = func(m *machine) string { return hexutil.EncodeUint64(m.db.GetNonce(address)) }
	case "eth_call":
		args := decode[callArgs](c.Params[0])
		answer = func(m *machine) string {
			defer m.db.RevertToSnapshot(m.db.Snapshot())
			result := must(m.apply(common.Address{}, args.To, new(big.Int), 1e7, args.Data))
			return hexutil.Encode(result.Return())
		}
	default:
		return nil
	}
	given := decode[string](c.Result)
	r.holds = func(m *machine) bool { return answer(m) == given }
	if at := decode[*atPosition](c.Params[len(c.Params)-1]); c.Params[len(c.Params)-1][0] == '{' {
		r.first, r.last = uint64(at.Position), min(r.last, uint64(at.Position))
	}
	return r
}

// replay runs the receipts' order on one machine (P2, P4, P6), and holds each read to the states that it may have seen (P3).
func (h *history) replay(v *verdicts) {
	var ahead, open []*reading
	for _, c := range h.calls {
		if r := h.asReading(c); r != nil {
			ahead = append(ahead, r)
		}
	}
	slices.SortFunc(ahead, func(a, b *reading) int { return cmp.Compare(a.first, b.first) })

	m := h.newMachine()
	// The state is that of every position before next.
	judgeReads := func(next uint64) {
		for ; len(ahead) > 0 && ahead[0].first < next; ahead = ahead[1:] {
			open = append(open, ahead[0])
		}
		open = slices.DeleteFunc(open, func(r *reading) bool {
			right := r.first <= r.last && r.holds(m)
			if !right && r.last >= next && next != math.MaxUint64 {
				return false
			}
			v.expect(3, "reads of state", right, "%s %s gave %s at %d, which no position from %d to %d has", r.Method, r.Params, r.Result, r.Ended, r.first, r.last)
			return true
		})
	}
	for i, s := range h.ran {
		if i == 0 { // the record begins with the funder, whose past it does not have
			m.db.SetNonce(s.from, s.Nonce(), tracing.NonceChangeUnspecified)
			first := h.calls[slices.IndexFunc(h.calls, func(c *call) bool { return c.Method == "eth_getBalance" && c.found() })]
			m.db.SetBalance(s.from, decode[*uint256.Int](first.Result), tracing.BalanceChangeUnspecified)
		}
		judgeReads(s.position())
		next := m.db.GetNonce(s.from)
		v.expect(4, "nonces used once and in order", s.Nonce() == next, "%s ran with nonce %d, when %d was next", s.Hash(), s.Nonce(), next)
		err := m.run(s)
		v.expect(2, "receipts equal to the replay", err == nil, "%s at %d: %v", s.Hash(), s.position(), err)
		if h.isCycle(s.calls) {
			v.expect(6, "cycles across groups equal to the replay", err == nil, "%s at %d: %v", s.Hash(), s.position(), err)
		}
	}
	judgeReads(math.MaxUint64)
	for _, s := range h.stories { // what never ran is tried at the end, to see what it would call
		if s.receipt == nil && !s.burns() {
			before := m.db.Snapshot()
			m.apply(s.from, s.To(), s.Value(), s.Gas(), s.Data())
			s.calls = m.calls
			m.db.RevertToSnapshot(before)
		}
	}
}

func (h *history) isCycle(calls []common.Address) bool {
	return len(calls) > 2 && calls[0] == calls[2] && h.groups[calls[0]] != h.groups[calls[1]]
}
