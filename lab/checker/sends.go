package checker

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
)

// A tx is a transaction, with every answer about it.
type tx struct {
	hash     common.Hash
	msg      *core.Message // nil if it is invalid
	first    Time          // its first send
	sends    []*Call
	receipts []*Call  // that gave one
	misses   []*Call  // that found none
	receipt  *receipt // the first
	touched  groups   // by its call tree in the replay
	foreseen groups   // by the one that it had while it waited for a group
}

func (t *tx) String() string {
	if t.msg == nil {
		return t.hash.Hex() + " (invalid)"
	}
	return fmt.Sprintf("%v (nonce %d of %v, first sent at %v)", t.hash, t.msg.Nonce, t.msg.From, t.first)
}

// confirmed is when a client first had its receipt.
func (t *tx) confirmed() Time {
	if t.receipt == nil {
		return math.MaxInt64
	}
	return t.receipts[0].End
}

type receipt struct {
	TransactionHash, BlockHash            common.Hash
	TransactionIndex                      hexutil.Uint64
	Position, BlockNumber, BlockTimestamp hexutil.Uint64
	Status, GasUsed                       hexutil.Uint64
	ContractAddress                       *common.Address
	Logs                                  []event
}

type event struct {
	TransactionHash, BlockHash common.Hash
	Position, LogIndex         hexutil.Uint64
	Address                    common.Address
	Topics                     []common.Hash
	Data                       hexutil.Bytes
}

// decode fills in a call's first parameters and, if there is one, its result.
func decode(call *Call, result any, params ...any) (err error) {
	if len(call.Params) < len(params) {
		return fmt.Errorf("%v: too few parameters", call)
	}
	for i, param := range params {
		err = errors.Join(err, json.Unmarshal(call.Params[i], param))
	}
	if result != nil && call.Found() {
		err = errors.Join(err, json.Unmarshal(call.Result, result))
	}
	if err != nil {
		return fmt.Errorf("%v: %w", call, err)
	}
	return nil
}

// collect sorts the calls by transaction, and sets the clock.
func (c *checker) collect() error {
	for _, call := range c.Calls {
		if !strings.HasPrefix(call.Method, "eth_sendRawTransaction") {
			continue
		}
		var raw hexutil.Bytes
		if err := decode(call, nil, &raw); err != nil {
			return err
		}
		t := c.transaction(raw)
		t.first, t.sends = min(t.first, call.Start), append(t.sends, call)
		if call.Method == "eth_sendRawTransactionSync" && call.Found() {
			t.receipts = append(t.receipts, call)
		}
	}
	for _, call := range c.Calls {
		if err := c.note(call); err != nil {
			return err
		}
	}
	for _, t := range c.sent {
		if len(t.receipts) == 0 {
			continue
		}
		slices.SortStableFunc(t.receipts, func(a, b *Call) int { return cmp.Compare(a.End, b.End) })
		if err := decode(t.receipts[0], &t.receipt); err != nil {
			return err
		}
		c.executed = append(c.executed, t)
		c.clock.positions = append(c.clock.positions, sighting{t.confirmed(), uint64(t.receipt.Position)})
		c.clock.blocks = append(c.clock.blocks, sighting{t.confirmed(), uint64(t.receipt.BlockNumber)})
	}
	slices.SortStableFunc(c.executed, func(a, b *tx) int { return cmp.Compare(a.receipt.Position, b.receipt.Position) })
	c.clock.seal()

	// The order is known as far as no transaction without a receipt can be in it.
	c.Transactions, c.Through = len(c.executed), c.clock.floor(math.MaxInt64)
	for _, t := range c.sent {
		if absent := t.first; t.receipt == nil {
			for _, miss := range t.misses {
				absent = max(absent, miss.Start)
			}
			c.Through = min(c.Through, c.clock.floor(absent))
		}
	}
	return nil
}

func (c *checker) transaction(raw []byte) *tx {
	hash := crypto.Keccak256Hash(raw)
	if c.txs[hash] == nil {
		t, signed := &tx{hash: hash, first: math.MaxInt64}, new(types.Transaction)
		if signed.UnmarshalBinary(raw) == nil {
			if msg, err := core.TransactionToMessage(signed, c.signer, nil); err == nil {
				t.msg = msg
			}
		}
		c.txs[hash], c.sent = t, append(c.sent, t)
	}
	return c.txs[hash]
}

func (c *checker) note(call *Call) (err error) {
	var number hexutil.Uint64
	var hash common.Hash
	switch {
	case call.Error != "" && !(call.Pruned() && call.Method == "eth_getTransactionReceipt"):
	case call.Method == "weft_position":
		err = decode(call, &number)
		c.clock.positions = append(c.clock.positions, sighting{call.End, uint64(number)})
		c.clock.ends = append(c.clock.ends, sighting{call.Start, uint64(number)})
	case call.Method == "eth_blockNumber":
		err = decode(call, &number)
		c.clock.blocks = append(c.clock.blocks, sighting{call.End, uint64(number)})
	case call.Method == "eth_getTransactionReceipt":
		err = decode(call, nil, &hash)
		if t := c.txs[hash]; t != nil && call.Found() {
			t.receipts = append(t.receipts, call)
		} else if t != nil {
			t.misses = append(t.misses, call)
		}
	}
	return err
}

// checkReceipts holds each transaction to its first receipt, and the receipts to one order.
func (c *checker) checkReceipts() {
	for i, t := range c.executed {
		first, position := t.receipts[0], uint64(t.receipt.Position)
		for _, call := range t.receipts[1:] {
			same := bytes.Equal(call.Result, first.Result)
			c.expectOf(call, P1, same, "the receipt differs from that of %v", first)
			if other := new(receipt); !same && decode(call, other) == nil {
				c.expect(P4, other.Position == t.receipt.Position, "%v ran at positions %d and %d", t, position, other.Position)
			}
		}
		for _, miss := range t.misses {
			c.expectOf(miss, P1, c.clock.floor(miss.Start) < position, "no receipt, though its position %d had been reached", position)
		}
		floor := c.clock.floor(t.first)
		c.expectOf(first, P1, t.receipt.TransactionHash == t.hash && position > floor && position <= c.clock.ceiling(first.End),
			"%v has position %d, but the log went from %d to %d meanwhile", t, position, floor, c.clock.ceiling(first.End))
		if i > 0 {
			a, b := c.executed[i-1].receipt, t.receipt
			c.expectOf(first, P1, a.Position < b.Position && a.BlockNumber <= b.BlockNumber && a.BlockTimestamp <= b.BlockTimestamp,
				"position %d, block %d, time %d does not come after %v at position %d, block %d, time %d",
				b.Position, b.BlockNumber, b.BlockTimestamp, a.TransactionHash, a.Position, a.BlockNumber, a.BlockTimestamp)
		}
		for _, f := range c.Faults {
			if f.Stall && f.Start < t.first && t.first < f.End {
				c.expect(P7, t.confirmed() > f.End, "%v was confirmed while %s", t, f.What)
			}
		}
	}
}

type nonce struct {
	sender common.Address
	number uint64
}

// checkSends holds the network to what it said to each send, and to progress once it has healed.
func (c *checker) checkSends() {
	used := map[nonce]*tx{}
	for _, t := range c.executed {
		if c.expect(P4, t.msg != nil, "%v ran", t) {
			n := nonce{t.msg.From, t.msg.Nonce}
			c.expect(P4, used[n] == nil, "both %v and %v ran", used[n], t)
			used[n] = t
		}
	}
	progress := false
	for _, t := range c.sent {
		c.Duplicates += len(t.sends) - 1
		var accepted, saved, insisted bool
		for _, send := range t.sends {
			insisted = insisted || send.Start > c.Healed
			saved = saved || send.Error == "" || strings.Contains(send.Error, "is saved")
			if !send.Refused() {
				accepted = accepted || send.Start < t.confirmed()
				if send.Error != "" {
					c.Unknowns++
				}
				continue
			}
			c.Refusals++
			duplicate := send.Start > t.confirmed() || t.receipt != nil && strings.Contains(send.Error, "nonce too low")
			c.expect(P4, !duplicate || strings.Contains(send.Error, "try again later"), "%v: a duplicate of %v got %q", send, t, send.Error)
		}
		for _, miss := range t.misses {
			c.expectOf(miss, P1, !miss.Pruned(), "%v is said to be pruned", t)
		}
		c.expect(P4, accepted || t.receipt == nil, "%v ran, though it had only been refused: %q", t, t.sends[0].Error)
		if saved && c.Healed != 0 {
			c.expect(P1, t.receipt != nil, "%v was said to be saved, but never ran", t)
		}
		if insisted && t.msg != nil && c.Healed != 0 {
			c.expect(P5, used[nonce{t.msg.From, t.msg.Nonce}] != nil, "%v never ran, though the network had healed: %q", t, t.sends[len(t.sends)-1].Error)
		}
		progress = progress || t.first > c.Healed && t.receipt != nil
	}
	c.expect(P5, progress && c.Healed != 0, "the record does not end with a network that has healed and runs something new")
}
