package entry

import (
	"encoding/binary"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"

	"weft.dev/weft/internal/model/version1"
)

// The emitter is the contract that each block's opening transaction calls. It is part of the rules: its code is in no group,
// and it has no storage. Blocks of rules 1 have no emitter. In Solidity it would be:
//
//	event BlockOpened(uint256 number);
//	function open(uint256 number) external { require(msg.sender == SystemAddress); emit BlockOpened(number); }
//
// No user can send from SystemAddress, so no entry has a log of the emitter.
var (
	// Emitter begins with 18 bytes of keccak("weft emitter"), so that no genesis of the first release has a contract there.
	Emitter = common.HexToAddress("0x2d431eC0C6B20dE41dCccfF5055a425f9F42b10C")

	EmitterCode = slices.Concat(
		common.FromHex("3373"), SystemAddress[:], // CALLER, PUSH20
		common.FromHex("14601d57"+"5f5ffd"),                 // EQ, JUMPI(29); REVERT(0, 0)
		common.FromHex("5b6004355f52"+"7f"), openedTopic[:], // JUMPDEST, MSTORE(0, CALLDATALOAD(4)); PUSH32
		common.FromHex("60205fa100"), // LOG1(0, 32), STOP
	)
	EmitterCodeHash = crypto.Keccak256Hash(EmitterCode)

	openSelector = crypto.Keccak256([]byte("open(uint256)"))[:4]
	openedTopic  = crypto.Keccak256Hash([]byte("BlockOpened(uint256)"))
)

// emitterGas is what EmitterCode uses when SystemAddress calls it.
const emitterGas = 1050

// Opening returns a block's first transaction. A header is fixed before anybody knows whether a user's transaction will come,
// or will emit a log. The opening transaction and its log make it true that the block has both.
func Opening(block uint64, a Ancestry) SystemTransaction {
	if !a.HasEmitter() {
		return SystemTransaction(version1.Opening(block))
	}
	return OpeningWithLog(block)
}

// OpeningWithLog is Opening for a block that has the emitter. Its nonce is 0, since tools take none above 2³¹−1.
func OpeningWithLog(block uint64) SystemTransaction {
	return signAsSystem(Emitter, openingInput(block))
}

func openingInput(block uint64) []byte { return slices.Concat(openSelector, numberWord(block)) }

func numberWord(n uint64) []byte { return binary.BigEndian.AppendUint64(make([]byte, 24, 32), n) }

// OpeningLog returns the only log of the opening transaction of a block that has the emitter.
func OpeningLog(block uint64) Log {
	return Log{Address: Emitter, Topics: []common.Hash{openedTopic}, Data: numberWord(block)}
}

// OpeningOutcome returns what an EVM makes of a block's opening transaction. No node has to run it.
func OpeningOutcome(p *Place) *Outcome {
	outcome := &Outcome{Position: p.Position, Verdict: Committed}
	if !p.Ancestry.HasEmitter() {
		return outcome
	}
	outcome.Logs, outcome.GasUsed = []Log{OpeningLog(p.Block)}, params.TxGas+emitterGas
	for _, b := range openingInput(p.Block) {
		if b == 0 {
			outcome.GasUsed += params.TxDataZeroGas
		} else {
			outcome.GasUsed += params.TxDataNonZeroGasEIP2028
		}
	}
	return outcome
}
