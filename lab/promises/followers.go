package main

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math/big"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/tracing"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/tidwall/gjson"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
)

// A Follower is one reader of the subscription to transactions, from the genesis on, over all its connections.
type Follower struct {
	Addresses []common.Address
	Items     []Item
	Goal      uint64 // the end of the log when it was told to stop
}

// streams has followers go from gateway to gateway as those are killed. The last begins when the log's start has been pruned, and a group is down.
func streams(s *stage) {
	var goal atomic.Uint64
	var following sync.WaitGroup
	follow := func(first int, addresses ...common.Address) {
		following.Go(func() { s.follow(first, addresses, &goal) })
	}
	follow(0)
	follow(1, s.cells[0], s.mints[1], purse(0))
	s.rest(1)
	for _, name := range slices.Repeat(s.role(cluster.Gateway), 2) {
		s.strike(minor(name), killed, s.r.Float64())
	}
	s.strike(minor(s.leader()...), killed, 1)
	s.awaitPruning()
	together(func() { s.strike(s.down(1), killed, 3) }, func() { s.rest(0.5); follow(2) })

	goal.Store(number(s.client("follower", false).call(s.gateways[0], Needs{}, "weft_position").answer()))
	following.Wait()
}

// awaitPruning waits until the relays no longer have the first entry.
func (s *stage) awaitPruning() {
	network := s.dial()
	defer network.Close()
	s.until("the first entry was pruned", func(int) bool {
		s.rest(0.2)
		asking, cancel := context.WithTimeout(s.ctx, time.Second)
		defer cancel()
		_, err := peers.Ask(asking, network.Relays(), protocol.Entries, &protocol.EntriesRequest{Positions: []entry.Position{1}}, peers.Patience)
		return rpc.CodeOf(err) == rpc.Pruned
	})
}

// follow reads until it has reached the goal, once that is set, or has had time enough. It turns to the next gateway whenever its connection ends.
func (s *stage) follow(first int, addresses []common.Address, goal *atomic.Uint64) {
	c, f := s.client("follower", false), &Follower{Addresses: addresses}
	var through atomic.Uint64
	var overdue time.Time
	isDone := func() bool {
		if f.Goal = goal.Load(); f.Goal == 0 {
			overdue = time.Now().Add(patience)
		}
		return f.Goal != 0 && (through.Load() >= f.Goal || time.Now().After(overdue)) || s.ctx.Err() != nil
	}
	for i := first; !isDone(); i++ {
		socket := c.open(s.gateways[i%len(s.gateways)], func(value json.RawMessage) {
			f.Items = append(f.Items, Item{s.record.now(), value})
			through.Store(number(gjson.GetBytes(value, "through")))
		})
		_, err := socket.ask("eth_subscribe", "transactions", object{"after": hexutil.Uint64(through.Load()), "addresses": addresses})
		if err == nil {
			s.record.count("subscriptions to transactions", 1)
		}
		for err == nil && !isDone() && !isClosed(socket.Ended) {
			s.wait(20 * time.Millisecond)
		}
		if socket.err == nil {
			socket.Close()
			<-socket.Ended
		}
		s.wait(20 * time.Millisecond)
	}
	s.record.add(func() { s.record.Followers = append(s.record.Followers, f) })
}

// A stateKey names a slot, or else a balance.
type stateKey struct {
	address common.Address
	slot    common.Hash
	isSlot  bool
}

// changes has each key's value before and after a transaction.
type changes map[stateKey][2]common.Hash

// watchWrites has the machine note the first value of each key that is written.
func (m *machine) watchWrites() {
	note := func(k stateKey, before common.Hash) {
		if _, isKnown := m.written[k]; !isKnown && m.written != nil {
			m.written[k] = [2]common.Hash{before}
		}
	}
	m.evm = vm.NewEVM(m.evm.Context, state.NewHookedState(m.db, &tracing.Hooks{
		OnBalanceChange: func(a common.Address, before, _ *big.Int, _ tracing.BalanceChangeReason) {
			note(stateKey{address: a}, common.BigToHash(before))
		},
		OnStorageChange: func(a common.Address, slot, before, _ common.Hash) { note(stateKey{a, slot, true}, before) },
	}), m.evm.ChainConfig(), m.evm.Config)
}

// takeChanges returns the written keys that now have other values.
func (m *machine) takeChanges() changes {
	changed := changes{}
	for k, values := range m.written {
		if values[1] = m.db.GetBalance(k.address).Bytes32(); k.isSlot {
			values[1] = m.db.GetState(k.address, k.slot)
		}
		if values[0] != values[1] {
			changed[k] = values
		}
	}
	m.written = nil
	return changed
}

// judgeFollowers comes after the replay.
func (j *judge) judgeFollowers() {
	for _, f := range j.Followers {
		var through uint64
		for _, item := range f.Items {
			message := gjson.ParseBytes(item.Value)
			after, last := number(message.Get("after")), number(message.Get("through"))
			if !j.right("E8", item.At, after == through && after <= last && last <= j.end(), "after position %d came %.100s", through, item.Value) {
				break
			}
			through = last
			due := slices.DeleteFunc(slices.Clone(j.log[after:last]), func(p *place) bool { return !f.wants(p) })
			given := message.Get("transactions").Array()
			if !j.right("E8", item.At, len(given) == len(due), "%d transactions were due, and %d came: %.100s", len(due), len(given), item.Value) {
				continue
			}
			for i, p := range due {
				j.totals["streamed transactions checked"]++
				err := p.differsFrom(given[i])
				j.right("E8", item.At, err == nil, "position %d was streamed with %v: %.300s", p.position, err, given[i].Raw)
			}
		}
		j.expect("E8", f.Goal > 0 && through >= f.Goal, "a follower got to position %d of %d", through, f.Goal)
	}
}

func (f *Follower) wants(p *place) bool {
	if p.story == nil || len(f.Addresses) == 0 {
		return p.story != nil
	}
	words := []common.Hash{common.BytesToHash(p.story.from[:])}
	if to := p.story.To(); to != nil {
		words = append(words, common.BytesToHash(to[:]))
	}
	for k := range p.changes {
		words = append(words, common.BytesToHash(k.address[:]))
	}
	for _, log := range p.receipt.Get("logs").Array() {
		for _, word := range append(log.Get("topics").Array(), log.Get("address")) {
			words = append(words, common.HexToHash(word.Str))
		}
	}
	return slices.ContainsFunc(f.Addresses, func(a common.Address) bool { return slices.Contains(words, common.BytesToHash(a[:])) })
}

// differsFrom compares a streamed transaction with the receipt and the replay.
func (p *place) differsFrom(given gjson.Result) error {
	for _, field := range []string{
		"transactionHash", "transactionIndex", "position", "blockHash", "blockNumber", "blockTimestamp", "from", "to", "gasUsed", "status", "logs.#.[address,logIndex,topics,data]",
	} {
		if given.Get(field).Raw != p.receipt.Get(field).Raw {
			return fmt.Errorf("another %s than its receipt's", field)
		}
	}
	told, listed := changes{}, append(given.Get("balances").Array(), given.Get("storage").Array()...)
	for _, c := range listed {
		word := func(field string) common.Hash { return common.HexToHash(c.Get(field).Str) }
		told[stateKey{addressIn(c.Get("address")), word("slot"), c.Get("slot").Exists()}] = [2]common.Hash{word("before"), word("after")}
	}
	if len(listed) != len(told) || !maps.Equal(told, p.changes) || number(given.Get("nonce")) != p.story.Nonce() {
		return fmt.Errorf("another nonce, or other changes than the replay's %d", len(p.changes))
	}
	return nil
}
