package evm

import (
	"math/big"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/tracing"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/model/entry"
)

var (
	// etherAddress stands for the native coin where a token's address is expected (ERC-7528).
	etherAddress  = common.HexToAddress("0xEeeeeEeeeEeEeeEeEeEeeEEEeeeeEeeeeeeeEEeE")
	transferTopic = crypto.Keccak256Hash([]byte("Transfer(address,address,uint256)"))
)

// RunLoggingTransfers is Run, but each transfer of value shows among the logs as a token's would.
func (m *Machine) RunLoggingTransfers(env Env, msg *Message, state State) *Result {
	var logs []entry.Log
	var frames []int // how many logs there were when each open frame began
	result := m.Trace(env, msg, state, &tracing.Hooks{
		OnEnter: func(_ int, op byte, from, to common.Address, _ []byte, _ uint64, value *big.Int) {
			frames = append(frames, len(logs))
			if borrowed := vm.OpCode(op) == vm.DELEGATECALL || vm.OpCode(op) == vm.CALLCODE; !borrowed && value != nil && value.Sign() > 0 {
				topics := []common.Hash{transferTopic, common.BytesToHash(from[:]), common.BytesToHash(to[:])}
				logs = append(logs, entry.Log{Address: etherAddress, Topics: topics, Data: common.BigToHash(value).Bytes()})
			}
		},
		OnExit: func(_ int, _ []byte, _ uint64, _ error, reverted bool) {
			if reverted {
				logs = logs[:frames[len(frames)-1]]
			}
			frames = frames[:len(frames)-1]
		},
		OnLog: func(log *types.Log) {
			logs = append(logs, entry.Log{Address: log.Address, Topics: log.Topics, Data: log.Data})
		},
	})
	if !result.Aborted && result.Err == nil {
		result.Logs = logs
	}
	return result
}
