package ethapi

import (
	"encoding/hex"
	"hash/maphash"
	"slices"
	"strconv"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/limits"
	"weft.dev/weft/internal/model/protocol"
)

// A Receipt is written by hand, because every send ends in one.
type Receipt struct {
	Tx      *evm.Tx
	Place   *entry.Place
	Outcome *entry.Outcome
	// omittedBytes is the length of a revert's reason that has been taken out of the outcome.
	omittedBytes int
}

// NewReceipt makes every receipt that may reach a client. From now on, the same bytes are "already known".
func (b *Backend) NewReceipt(tx *evm.Tx, place *entry.Place, outcome *entry.Outcome) Receipt {
	b.Disclosures.Note(place.Position)
	return Receipt{Tx: tx, Place: place, Outcome: outcome}
}

func (r *Receipt) omitLongReason() {
	if o := r.Outcome; len(o.Output) > limits.ShortReasonBytes { // a revert has no logs
		r.omittedBytes, r.Outcome = len(o.Output), &entry.Outcome{Position: o.Position, Verdict: o.Verdict, GasUsed: o.GasUsed}
	}
}

// MayHaveReverted is false for a deployment under rules 1 that used all its gas. If it failed to store its code, its outcome has that code as output.
func (r Receipt) MayHaveReverted() bool {
	return r.Place.Rules.Has(compat.OnlyRevertOutput) || r.Tx.To != nil || r.Outcome.GasUsed != r.Tx.Gas
}

// MarshalJSON implements json.Marshaler.
func (r Receipt) MarshalJSON() ([]byte, error) { return r.AppendJSON(nil), nil }

// AppendJSON implements jsonrpc.Appender.
func (r Receipt) AppendJSON(b []byte) []byte {
	tx, place, outcome := r.Tx, r.Place, r.Outcome
	b = append(slices.Grow(b, BareReceiptBytes+2*len(outcome.Output)+LogsBytes(outcome.Logs)), '{')
	start := len(b)
	record := protocol.RecordOf(place, tx.Hash)
	b = appendOrigin(b, &record)
	origin := b[start:] // each log repeats it

	b = appendBytes(append(b, `,"from":`...), tx.From[:])
	if tx.To != nil {
		b = append(appendBytes(append(b, `,"to":`...), tx.To[:]), `,"contractAddress":null`...)
	} else {
		b = appendBytes(append(b, `,"to":null,"contractAddress":`...), crypto.CreateAddress(tx.From, tx.Nonce).Bytes())
	}
	b = appendQuantity(append(b, `,"type":`...), typeOf(tx.Raw))
	b = appendQuantity(append(b, `,"gasUsed":`...), outcome.GasUsed)
	b = appendQuantity(append(b, `,"cumulativeGasUsed":`...), outcome.GasUsed)
	if outcome.Verdict == entry.Committed {
		b = append(b, `,"status":"0x1"`...)
	} else if b = append(b, `,"status":"0x0"`...); r.MayHaveReverted() && len(outcome.Output) > 0 {
		b = appendBytes(append(b, `,"revertReason":`...), outcome.Output)
	} else if r.MayHaveReverted() && r.omittedBytes > 0 {
		b = appendQuantity(append(b, `,"omittedRevertReasonBytes":`...), uint64(r.omittedBytes))
	}
	if place.NoDeploy && outcome.Verdict == entry.Reverted && outcome.GasUsed == tx.Gas { // perhaps for that reason, which a replay must know
		b = append(b, `,"mayDeploy":false`...)
	}
	if place.Expired {
		b = append(b, `,"expired":true`...)
	}
	b = append(b, `,"effectiveGasPrice":"0x0","logs":[`...)
	var bloom types.Bloom
	for i := range outcome.Logs {
		if i > 0 {
			b = append(b, ',')
		}
		log := &outcome.Logs[i]
		b = appendLog(append(append(b, '{'), origin...), log, record.LogIndex(uint32(i)))
		addToBloom(&bloom, log.Address[:])
		for j := range log.Topics {
			addToBloom(&bloom, log.Topics[j][:])
		}
	}
	return append(appendBytes(append(b, `],"logsBloom":`...), bloom[:]), '}')
}

func typeOf(raw []byte) uint64 {
	if raw[0] > 0x7f { // an RLP list
		return types.LegacyTxType
	}
	return uint64(raw[0])
}

// Events are logs as clients see them.
type Events []protocol.Event

// These are about the JSON of a receipt without logs, and of an event with three topics and no data.
const BareReceiptBytes, eventBytes = 1200, 600

func LogsBytes(logs []entry.Log) (size int) {
	for i := range logs {
		size += eventBytes + 2*len(logs[i].Data)
	}
	return size
}

// MarshalJSON implements json.Marshaler.
func (es Events) MarshalJSON() ([]byte, error) { return es.AppendJSON(nil), nil }

// AppendJSON implements jsonrpc.Appender.
func (es Events) AppendJSON(b []byte) []byte {
	size := 0
	for i := range es {
		size += eventBytes + 2*len(es[i].Log.Data)
	}
	b = append(slices.Grow(b, size), '[')
	for i := range es {
		if i > 0 {
			b = append(b, ',')
		}
		b = appendEvent(b, &es[i])
	}
	return append(b, ']')
}

func appendEvent(b []byte, e *protocol.Event) []byte {
	return appendLog(appendOrigin(append(b, '{'), &e.Record), &e.Log, e.Record.LogIndex(e.Index))
}

func appendOrigin(b []byte, r *protocol.Record) []byte {
	b = appendBytes(append(b, `"transactionHash":`...), r.Hash[:])
	b = appendQuantity(append(b, `,"transactionIndex":`...), uint64(r.Index))
	b = appendQuantity(append(b, `,"position":`...), uint64(r.Position))
	b = appendBytes(append(b, `,"blockHash":`...), r.BlockHash[:])
	b = appendQuantity(append(b, `,"blockNumber":`...), r.Block)
	return appendQuantity(append(b, `,"blockTimestamp":`...), r.Time)
}

// appendLog ends an object that already holds the origin.
func appendLog(b []byte, log *entry.Log, index uint64) []byte {
	b = appendQuantity(append(b, `,"logIndex":`...), index)
	b = appendBytes(append(b, `,"address":`...), log.Address[:])
	b = append(b, `,"topics":[`...)
	for i := range log.Topics {
		if i > 0 {
			b = append(b, ',')
		}
		b = appendBytes(b, log.Topics[i][:])
	}
	return append(appendBytes(append(b, `],"data":`...), log.Data), `,"removed":false}`...)
}

func appendBytes(b, data []byte) []byte {
	return append(hex.AppendEncode(append(b, `"0x`...), data), '"')
}

func appendQuantity(b []byte, n uint64) []byte {
	return append(strconv.AppendUint(append(b, `"0x`...), n, 16), '"')
}

// A bloomed is an address or a topic, with the bytes of its hash that a bloom uses.
type bloomed struct {
	value  common.Hash
	length uint8
	hash   [6]byte
}

// Contracts and event signatures repeat, and hashing them again would be most of a receipt's cost.
var (
	blooms    [1 << 16]atomic.Pointer[bloomed]
	bloomSeed = maphash.MakeSeed()
)

func addToBloom(bloom *types.Bloom, value []byte) {
	slot := &blooms[maphash.Bytes(bloomSeed, value)%uint64(len(blooms))]
	known := slot.Load()
	if known == nil || string(known.value[:known.length]) != string(value) {
		known = &bloomed{length: uint8(len(value))}
		copy(known.value[:], value)
		hash := crypto.Keccak256Hash(known.value[:known.length])
		copy(known.hash[:], hash[:])
		slot.Store(known)
	}
	for i := 0; i < len(known.hash); i += 2 {
		bit := (int(known.hash[i])<<8 | int(known.hash[i+1])) % types.BloomBitLength
		bloom[types.BloomByteLength-1-bit/8] |= 1 << (bit % 8)
	}
}
