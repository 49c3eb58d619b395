package catalog_test

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/history/catalog"
	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
)

// A log is an endless made-up one, in which every record follows from its position. Each is like a token's transfer.
type log struct {
	perBlock           uint64
	contracts, senders uint64
}

func word(kind, n uint64) (h common.Hash) {
	r := rand.NewPCG(kind, n)
	for i := 0; i < len(h); i += 8 {
		binary.BigEndian.PutUint64(h[i:], r.Uint64())
	}
	return h
}

func hashAt(p entry.Position) common.Hash  { return word(1, uint64(p)) }
func contract(n uint64) common.Address     { return common.Address(word(2, n).Bytes()) }
func account(n uint64) common.Address      { return common.Address(word(3, n).Bytes()) }
func topicOf(a common.Address) common.Hash { return common.BytesToHash(a[:]) }

var transferTopic = crypto.Keccak256Hash([]byte("Transfer(address,address,uint256)"))

func (l log) block(number uint64) *segment.Block {
	last := entry.Position(number * l.perBlock)
	// It is no true ancestry, but has a hash of its own.
	ancestry := entry.Ancestry(append(word(5, number).Bytes(), 0))
	return &segment.Block{Number: number, Time: number / 10, Ancestry: ancestry, First: last + 1 - entry.Position(l.perBlock), Last: last, Rules: compat.Rules.Newest, Hash: number + 1, Parent: number}
}

// record gives a tenth of the traffic to contract 0, and makes every hundredth entry void.
func (l log) record(p entry.Position) *segment.Record {
	r := rand.New(rand.NewPCG(6, uint64(p)))
	b, n := l.block((uint64(p)-1)/l.perBlock+1), r.Uint64N(l.contracts)
	if r.IntN(10) == 0 {
		n = 0
	}
	token, from, to := contract(n), account(r.Uint64N(l.senders)), account(r.Uint64N(l.senders))
	amount := common.BytesToHash(binary.BigEndian.AppendUint64(nil, r.Uint64()))
	raw := append(append(append(token.Bytes(), 0xa9, 0x05, 0x9c, 0xbb), topicOf(to).Bytes()...), amount[:]...)
	raw = append(append(raw, word(7, uint64(p)).Bytes()...), word(8, uint64(p)).Bytes()...) // the signature
	e := &entry.Entry{
		Place:   entry.Place{Position: p, Block: b.Number, Time: b.Time, Ancestry: b.Ancestry, Rules: b.Rules, Index: uint32(p-b.First) + 1, Groups: []entry.Group{entry.Group(n % 400)}},
		Attempt: entry.Attempt{Hash: hashAt(p), Sender: from, Nonce: r.Uint64N(100), Raw: raw},
	}
	for _, holder := range []common.Address{from, to} {
		key := entry.Key{Address: token, Slot: word(9, binary.BigEndian.Uint64(holder[:]))}
		e.Claims = append(e.Claims, entry.Claim{Key: key, Write: true, Witness: entry.Witness{Value: amount, AsOf: p - 1}})
	}
	if p%100 == 0 {
		return &segment.Record{Entry: e, Verdict: entry.Void}
	}
	event := entry.Log{Address: token, Topics: []common.Hash{transferTopic, topicOf(from), topicOf(to)}, Data: amount[:]}
	return &segment.Record{Entry: e, Verdict: entry.Committed, GasUsed: 50_000, Logs: []entry.Log{event}}
}

// seal stores one segment. Each block brings its own number's hash as code.
func (l log) seal(t testing.TB, c *catalog.Catalog, first, last uint64) segment.Ref {
	builder := segment.NewBuilder()
	for number := first; number <= last; number++ {
		b := l.block(number)
		var records []*segment.Record
		for p := b.First; p <= b.Last; p++ {
			records = append(records, l.record(p))
		}
		builder.Add(b, records, [][]byte{word(10, number).Bytes()})
	}
	ref, data := builder.Finish()
	if err := c.Put(t.Context(), ref, data); err != nil {
		t.Error(err)
	}
	return ref
}

func mergeAll(t testing.TB, c *catalog.Catalog) {
	t.Helper()
	for more := true; more; {
		var err error
		if more, err = c.Merge(t.Context(), catalog.All); err != nil {
			t.Fatal(err)
		}
	}
}
