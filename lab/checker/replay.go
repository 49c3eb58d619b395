package checker

import (
	"bytes"
	"cmp"
	"encoding/json"
	"math/big"
	"slices"
	"strings"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/types"

	"weft.dev/weft/internal/ops/verify"
)

const (
	codeReverted = 3
	callGas      = 10_000_000
	reverted     = "a revert"
)

// A read is a call whose answer must be the state's at some position from first to last.
type read struct {
	*Call
	first, last uint64
	got         string
	// want returns the answer on the oracle's present state, and the accounts that it needs.
	want func(*verify.Oracle, verify.Block) (string, []common.Address)
}

// reads returns the record's reads of state, by their first position.
func (c *checker) reads() (reads []*read, err error) {
	for _, call := range c.Calls {
		r, at := &read{Call: call}, json.RawMessage{}
		var address common.Address
		var slot common.Hash
		var args struct {
			From, To common.Address
			Data     hexutil.Bytes
		}
		account := func(field func(verify.Account) string) {
			err = decode(call, &r.got, &address, &at)
			r.want = func(o *verify.Oracle, _ verify.Block) (string, []common.Address) {
				return field(o.Account(address)), []common.Address{address}
			}
		}
		switch call.Method {
		case "eth_getTransactionCount":
			account(func(a verify.Account) string { return hexutil.EncodeUint64(a.Nonce) })
		case "eth_getBalance":
			account(func(a verify.Account) string { return a.Balance.Hex() })
		case "eth_getCode":
			account(func(a verify.Account) string { return hexutil.Encode(a.Code) })
		case "eth_getStorageAt":
			err = decode(call, &r.got, &address, &slot, &at)
			r.want = func(o *verify.Oracle, _ verify.Block) (string, []common.Address) {
				return o.Slot(address, slot).Hex(), []common.Address{address}
			}
		case "eth_call":
			err = decode(call, &r.got, &args, &at)
			r.want = func(o *verify.Oracle, block verify.Block) (string, []common.Address) {
				output, err := o.Call(core.Message{From: args.From, To: &args.To, Data: args.Data, GasLimit: callGas}, block)
				if err != nil {
					return reverted, o.Touched()
				}
				return hexutil.Encode(output), o.Touched()
			}
		default:
			continue
		}
		if err != nil {
			return nil, err
		}
		if call.Code == codeReverted {
			r.got = reverted
		}
		r.first, r.last = c.clock.floor(call.Start), c.clock.ceiling(call.End)
		var tag struct{ Position hexutil.Uint64 }
		if json.Unmarshal(at, &tag) == nil {
			position := uint64(tag.Position)
			if r.got == "" && position <= c.forgettable(call.End) {
				continue
			}
			if call.Pruned() || position <= r.first && strings.Contains(call.Error, "beyond the end") {
				c.expectOf(call, P3, false, "%s", call.Error)
			}
			r.first, r.last = position, position
		}
		reads = append(reads, r)
	}
	slices.SortStableFunc(reads, func(a, b *read) int { return cmp.Compare(a.first, b.first) })
	return reads, nil
}

// replay runs the transactions in their receipts' order. Between each two it
// tries the reads that may have seen that state.
func (c *checker) replay(reads []*read) {
	c.Oracle = verify.New(c.ChainID)
	c.Oracle.Load(c.Funded)
	c.Oracle.SetBlockHashes(c.servedHash)
	var block verify.Block
	var open []*read
	outages := c.outages()
	// until deals with the state that holds up to, but not at, a position.
	until := func(next uint64) {
		for ; len(reads) > 0 && reads[0].first < next; reads = reads[1:] {
			open = append(open, reads[0])
		}
		open = slices.DeleteFunc(open, func(r *read) bool { return c.try(r, block, next) })
		for ; len(outages) > 0 && c.clock.floor(outages[0].End) < next; outages = outages[1:] {
			c.foresee(outages[0], block)
		}
	}
	for _, t := range c.executed {
		if position := uint64(t.receipt.Position); t.msg != nil && position <= c.Through {
			until(position)
			block = verify.Block{Number: uint64(t.receipt.BlockNumber), Time: uint64(t.receipt.BlockTimestamp)}
			c.apply(t, block)
		}
	}
	until(c.Through + 1)
}

// try reports whether a read has been judged.
func (c *checker) try(r *read, block verify.Block, next uint64) bool {
	want, accounts := r.want(c.Oracle, block)
	if r.got != "" && r.got != want && r.last >= next {
		return false
	}
	c.checkAnswered(r.Call, c.groupsOf(accounts, r.first, r.last))
	if r.got != "" {
		c.expectOf(r.Call, P3, r.got == want, "%.200s fits no position from %d to %d; at the last it is %.200s", r.got, r.first, r.last, want)
	}
	return true
}

func (c *checker) apply(t *tx, block verify.Block) {
	r := t.receipt
	logs := make([]*types.Log, len(r.Logs))
	for i, e := range r.Logs {
		logs[i] = &types.Log{Address: e.Address, Topics: e.Topics, Data: e.Data}
	}
	got := verify.NewReceipt(r.Status == 1, uint64(r.GasUsed), *cmp.Or(r.ContractAddress, new(common.Address)), logs)
	want, err := c.Oracle.Apply(*t.msg, block)
	if err != nil {
		c.expectOf(t.receipts[0], P2, false, "%v could not have run at position %d: %v", t, r.Position, err)
		return
	}
	t.touched = c.groupsOf(c.Oracle.Touched(), uint64(r.Position), uint64(r.Position))
	const differs = "at position %d the receipt says %v; the replay %v"
	c.expectOf(t.receipts[0], P2, got == want, differs, r.Position, got, want)
	if t.isCycle() {
		c.expect(P6, got == want, "%v: "+differs, t, r.Position, got, want)
	}
}

// isCycle goes by the way of the workloads' contracts, which are given the path of their calls.
func (t *tx) isCycle() bool {
	return t.msg.To != nil && bytes.Contains(t.msg.Data, t.msg.To[:]) && t.touched.several()
}

// groups is a set of them.
type groups struct{ bits big.Int }

func (g *groups) has(group int) bool { return group != NoGroup && g.bits.Bit(group) == 1 }
func (g *groups) several() bool      { return g.bits.BitLen() > int(g.bits.TrailingZeroBits())+1 }
