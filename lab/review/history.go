package review

import (
	"cmp"
	"encoding/json"
	"maps"
	"math"
	"math/big"
	"slices"
	"sort"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
)

const never = instant(math.MaxInt64)

type receipt struct {
	TransactionHash, BlockHash            common.Hash
	TransactionIndex                      hexutil.Uint64
	Position, BlockNumber, BlockTimestamp hexutil.Uint64
	Status, GasUsed                       hexutil.Uint64
	Logs                                  []event
}

type event struct {
	TransactionHash, BlockHash common.Hash
	Position, LogIndex         hexutil.Uint64
	Address                    common.Address
	Topics                     []common.Hash
	Data                       hexutil.Bytes
}

// A story is all that the record says of one transaction.
type story struct {
	*types.Transaction
	from        common.Address
	submissions []*call
	lookups     []*call // of its receipt

	receipt *receipt
	text    json.RawMessage // of the first receipt
	heard   instant         // when that came
	saved   instant         // when the client first heard that it has a position
	offered instant         // when the first submission began that was not refused
	calls   []common.Address
}

// A history is the record, sorted by what it is about.
type history struct {
	calls    []*call // by when they ended
	stories  []*story
	ran      []*story // by position
	groups   map[common.Address]int
	finished map[turn]instant
	hashes   map[uint64]common.Hash // of blocks
	chainID  *big.Int

	floors, ceilings []mark
}

type turn struct {
	from  common.Address
	nonce uint64
}

type mark struct {
	at       instant
	position uint64
}

func newHistory(calls []*call) *history {
	h := &history{calls: slices.Clone(calls), groups: map[common.Address]int{}, finished: map[turn]instant{}, hashes: map[uint64]common.Hash{}}
	slices.SortFunc(h.calls, func(a, b *call) int { return cmp.Compare(a.Ended, b.Ended) })
	byHash := map[common.Hash]*story{}
	of := func(hash common.Hash) *story {
		if byHash[hash] == nil {
			byHash[hash] = &story{heard: never, saved: never, offered: never}
		}
		return byHash[hash]
	}
	for _, c := range h.calls {
		switch {
		case c.Method == sendSync || c.Method == sendPlain:
			s := of(crypto.Keccak256Hash(decode[hexutil.Bytes](c.Params[0])))
			s.submissions = append(s.submissions, c)
		case c.Method == "eth_getTransactionReceipt":
			s := of(decode[common.Hash](c.Params[0]))
			s.lookups = append(s.lookups, c)
		case c.Method == "weft_groupOf" && c.found():
			h.groups[decode[common.Address](c.Params[0])] = decode[int](c.Result)
		case c.Method == "eth_chainId" && c.found():
			h.chainID = decode[*hexutil.Big](c.Result).ToInt()
		case c.Method == "eth_getBlockByNumber" && c.found():
			block := decode[servedBlock](c.Result)
			h.hashes[uint64(block.Number)] = block.Hash
		case c.Method == "weft_position" && c.found():
			h.floors = append(h.floors, mark{c.Ended, uint64(decode[hexutil.Uint64](c.Result))})
		}
	}
	h.stories = slices.DeleteFunc(slices.Collect(maps.Values(byHash)), func(s *story) bool { return len(s.submissions) == 0 })
	each(len(h.stories), cores, func(i int) { h.stories[i].complete() })
	for _, s := range h.stories {
		if s.receipt != nil {
			h.ran, h.finished[turn{s.from, s.Nonce()}] = append(h.ran, s), s.heard
			h.floors = append(h.floors, mark{s.heard, s.position()})
			h.ceilings = append(h.ceilings, mark{s.sent(), s.position() - 1})
		}
	}
	slices.SortFunc(h.ran, func(a, b *story) int { return cmp.Compare(a.position(), b.position()) })
	byTime := func(a, b mark) int { return cmp.Compare(a.at, b.at) }
	slices.SortFunc(h.floors, byTime)
	slices.SortFunc(h.ceilings, byTime)
	for i := 1; i < len(h.floors); i++ {
		h.floors[i].position = max(h.floors[i].position, h.floors[i-1].position)
	}
	for i := len(h.ceilings) - 2; i >= 0; i-- {
		h.ceilings[i].position = min(h.ceilings[i].position, h.ceilings[i+1].position)
	}
	return h
}

func (s *story) complete() {
	s.Transaction = new(types.Transaction)
	if err := s.UnmarshalBinary(decode[hexutil.Bytes](s.submissions[0].Params[0])); err != nil {
		panic(err) // the client signed it
	}
	s.from = must(types.Sender(types.LatestSignerForChainID(s.ChainId()), s.Transaction))
	for _, c := range s.submissions {
		if !c.refused() {
			s.offered = min(s.offered, c.Began)
		}
		if c.saved() {
			s.saved = min(s.saved, c.Ended)
		}
	}
	for _, c := range s.receipts() {
		if c.Ended < s.heard {
			s.heard, s.text = c.Ended, c.Result
		}
	}
	if s.text != nil {
		s.receipt, s.saved = new(decode[receipt](s.text)), min(s.saved, s.heard)
	}
}

// receipts returns the calls that gave one.
func (s *story) receipts() []*call {
	return slices.DeleteFunc(slices.Concat(s.submissions, s.lookups), func(c *call) bool { return !c.found() || c.Method == sendPlain })
}

func (s *story) position() uint64 { return uint64(s.receipt.Position) }

func (s *story) sent() instant {
	return slices.MinFunc(s.submissions, func(a, b *call) int { return cmp.Compare(a.Began, b.Began) }).Began
}

// floor is the highest position that the client had heard of before t.
func (h *history) floor(t instant) uint64 {
	if i := sort.Search(len(h.floors), func(i int) bool { return h.floors[i].at >= t }); i > 0 {
		return h.floors[i-1].position
	}
	return 0
}

// ceiling is a position that the log cannot have passed at t, because the next is of a transaction sent later.
func (h *history) ceiling(t instant) uint64 {
	if i := sort.Search(len(h.ceilings), func(i int) bool { return h.ceilings[i].at > t }); i < len(h.ceilings) {
		return h.ceilings[i].position
	}
	return math.MaxUint64
}

// inBlocks returns what ran in a range of blocks.
func (h *history) inBlocks(from, to hexutil.Uint64) []*story {
	first := func(block hexutil.Uint64) int {
		return sort.Search(len(h.ran), func(i int) bool { return h.ran[i].receipt.BlockNumber >= block })
	}
	return h.ran[first(from):max(first(from), first(to+1))]
}
