package segmenttest

import (
	"encoding/binary"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
)

// The contracts of Swaps. The router emits no log.
var (
	Router         = common.Address(word(1).Bytes())
	Pool           = common.Address(word(2).Bytes())
	tokenA, tokenB = common.Address(word(3).Bytes()), common.Address(word(4).Bytes())
)

func word(n uint64) common.Hash { return crypto.Keccak256Hash(binary.BigEndian.AppendUint64(nil, n)) }

// Swaps returns block 1 of a log, with records that have the sizes of Uniswap V2 swaps. Every tenth is void, and the next reverts.
func Swaps(count int) (*segment.Block, []*segment.Record) {
	b := &Side{}.Blocks(1, 1)[0]
	b.Last, b.Rules = entry.Position(count), compat.Written
	records := make([]*segment.Record, count)
	for i := range records {
		own := word(uint64(100 + i))
		sender, amount := common.Address(own.Bytes()), common.BytesToHash(own[:8]).Bytes()
		tx := types.NewTx(&types.DynamicFeeTx{To: &Router, Gas: 200_000, Data: slices.Repeat(amount, 8), R: own.Big(), S: word(uint64(i) << 32).Big()})
		raw, _ := tx.MarshalBinary() // every transaction encodes
		e := &entry.Entry{
			Place:   entry.Place{Position: entry.Position(i + 1), Block: 1, Ancestry: b.Ancestry, Index: uint32(i + 1), Rules: b.Rules, Groups: []entry.Group{1, 2, 3}},
			Attempt: entry.Attempt{Hash: tx.Hash(), Sender: sender, Raw: raw},
		}
		for _, address := range []common.Address{Router, Pool, tokenA, tokenB} {
			e.Claims = append(e.Claims, entry.Claim{Key: entry.Key{Address: address, Kind: entry.Code}})
			for slot := byte(0); address != Router && slot < 4; slot++ {
				e.Claims = append(e.Claims, entry.Claim{Key: entry.Key{Address: address, Slot: common.Hash{31: slot}}, Write: true})
			}
		}
		records[i] = &segment.Record{Entry: e, Verdict: entry.Committed, GasUsed: 100_000}
		switch user, pool := common.BytesToHash(sender[:]), common.BytesToHash(Pool[:]); i % 10 {
		case 8:
			records[i].Verdict = entry.Void
		case 9:
			records[i].Verdict = entry.Reverted
		default:
			records[i].Logs = []entry.Log{
				{Address: tokenA, Topics: []common.Hash{word(5), user, pool}, Data: amount},
				{Address: tokenB, Topics: []common.Hash{word(5), pool, user}, Data: amount},
				{Address: Pool, Topics: []common.Hash{word(6)}, Data: slices.Repeat(amount, 2)},
				{Address: Pool, Topics: []common.Hash{word(7), common.BytesToHash(Router[:]), user}, Data: slices.Repeat(amount, 4)},
			}
		}
	}
	return b, records
}
