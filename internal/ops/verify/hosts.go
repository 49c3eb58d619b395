package verify

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/holiman/uint256"
	"golang.org/x/sync/errgroup"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
)

// cursor reads one host's outcomes in log order, a page ahead.
type cursor struct {
	host  *peers.Member
	pages chan outcomePage
	page  outcomePage
}

type outcomePage struct {
	results []protocol.Result
	through entry.Position
	pruned  bool
	err     error // the last page
}

func openCursor(ctx context.Context, host *peers.Member, after, last entry.Position) *cursor {
	c := &cursor{host: host, pages: make(chan outcomePage)}
	go func() {
		defer close(c.pages)
		for page := (outcomePage{through: after}); page.through < last && page.err == nil; {
			after := page.through
			switch reply, err := ask(ctx, []*peers.Member{host}, protocol.Outcomes, &protocol.OutcomesRequest{After: after, Last: last}); {
			case rpc.CodeOf(err) == rpc.Pruned:
				page = skipPruned(ctx, host, after, last)
			case err != nil:
				page = outcomePage{through: last, err: err}
			default:
				page = outcomePage{results: reply.Results, through: reply.Through}
			}
			select {
			case c.pages <- page:
			case <-ctx.Done():
				return
			}
		}
	}()
	return c
}

// skipPruned returns a page without outcomes that ends where the host's begin.
func skipPruned(ctx context.Context, host *peers.Member, after, last entry.Position) outcomePage {
	stock, err := ask(ctx, []*peers.Member{host}, protocol.Stock, &protocol.StockRequest{At: after})
	if err != nil {
		return outcomePage{through: last, err: err}
	}
	first := max(stock.Oldest, after+2) // the next position is pruned, whatever the host says now
	return outcomePage{through: first - 1, pruned: true}
}

// take returns the outcome at a position, or nil if the host cannot say. Positions must be
// asked for in order, and be all that the host's group takes part in.
func (c *cursor) take(position entry.Position, found *Mismatches) *entry.Outcome {
	for {
		for ; len(c.page.results) > 0 && c.page.results[0].Record.Position < position; c.page.results = c.page.results[1:] {
			found.Addf("%s has an outcome of position %d, in which it has no part", c.host.Name, c.page.results[0].Record.Position)
		}
		if c.page.through >= position {
			break
		}
		var open bool
		if c.page, open = <-c.pages; !open {
			c.page = outcomePage{through: entry.Forever, err: context.Canceled}
		}
	}
	if len(c.page.results) > 0 && c.page.results[0].Record.Position == position {
		outcome := c.page.results[0].Outcome
		c.page.results = c.page.results[1:]
		return outcome
	}
	if !c.page.pruned && c.page.err == nil {
		found.Addf("%s has no outcome of position %d", c.host.Name, position)
	}
	return nil
}

type hostOutcome struct {
	host string
	*entry.Outcome
}

func (a *auditor) outcomesOf(e *entry.Entry) (outcomes []hostOutcome) {
	for _, g := range e.Groups {
		for _, c := range a.cursors[g] {
			if outcome := c.take(e.Position, &a.Mismatches); outcome != nil {
				outcomes = append(outcomes, hostOutcome{c.host.Name, outcome})
			}
		}
	}
	return outcomes
}

// silence says why the groups' hosts have no outcome to give. It is nil if one of them has pruned it, so that history must have it.
func (a *auditor) silence(groups []entry.Group) error {
	why := errors.New("there is no such host")
	for _, g := range groups {
		if a.net.IsRemoved(g) {
			return nil
		}
		for _, c := range a.cursors[g] {
			if c.page.pruned {
				return nil
			}
			why = fmt.Errorf("%s: %w", c.host.Name, cmp.Or(c.page.err, errors.New("it skipped the position")))
		}
	}
	return why
}

// fact is a key that is not zero.
type fact struct {
	key   entry.Key
	value common.Hash
}

// CompareKeys gives the order in which hosts keep them.
func CompareKeys(a, b entry.Key) int {
	return cmp.Or(a.Address.Cmp(b.Address), cmp.Compare(a.Kind, b.Kind), bytes.Compare(a.Slot[:], b.Slot[:]))
}

// State yields every key that is not zero, in the form in which hosts keep it, and in no order.
// Of the senders, a host knows only whether they have sent.
func (o *Oracle) State(senders map[common.Address]struct{}, yield func(entry.Key, common.Hash)) {
	o.flush()
	add := func(key entry.Key, value common.Hash) {
		if value != (common.Hash{}) {
			yield(key, value)
		}
	}
	for address, account := range o.world.accounts.all() {
		_, isAuthority := o.db.authorities.Load(address)
		if _, sends := senders[address]; sends || isAuthority || o.world.imported.hasSent(address) {
			account.nonce = min(account.nonce, 1)
		}
		add(entry.Key{Address: address, Kind: entry.Nonce}, uint256.NewInt(account.nonce).Bytes32())
		add(entry.Key{Address: address, Kind: entry.Balance}, account.balance.Bytes32())
		if isAuthority {
			add(entry.Key{Address: address, Kind: entry.Code}, o.CodeValue(address))
		} else if account.codeHash != types.EmptyCodeHash {
			add(entry.Key{Address: address, Kind: entry.Code}, account.codeHash)
		}
	}
	for key, value := range o.world.slots.all() {
		add(entry.Key{Address: key.address, Kind: entry.Storage, Slot: key.slot}, value)
	}
}

// value returns one key as State would.
func (o *Oracle) value(key entry.Key, sends bool) (value common.Hash) {
	switch db := o.StateDB(); key.Kind {
	case entry.Storage:
		return o.Slot(key.Address, key.Slot)
	case entry.Balance:
		return db.GetBalance(key.Address).Bytes32()
	case entry.Nonce:
		nonce := db.GetNonce(key.Address)
		if _, isAuthority := o.db.authorities.Load(key.Address); sends || isAuthority || o.world.imported.hasSent(key.Address) {
			nonce = min(nonce, 1)
		}
		return uint256.NewInt(nonce).Bytes32()
	case entry.Code:
		return o.CodeValue(key.Address)
	}
	return value
}

func (a *auditor) hostOf(address common.Address, at entry.Position) entry.Group {
	g, _ := a.net.Placement().At(address, at)
	return g
}

// facts returns what each group must have, in the order of its keys. The replay must have come to just after the position.
func (a *auditor) facts(at entry.Position) (of func(entry.Group) iter.Seq[fact]) {
	changed, unchanged := a.changed(at), a.unchanged(at)
	return func(g entry.Group) iter.Seq[fact] {
		slices.SortFunc(changed[g], func(a, b fact) int { return CompareKeys(a.key, b.key) })
		return merge(append(unchanged[g], slices.Values(changed[g])))
	}
}

// changed divides the state that the oracle has in memory among the groups.
func (a *auditor) changed(at entry.Position) map[entry.Group][]fact {
	facts := map[entry.Group][]fact{}
	a.oracle.State(a.senders, func(key entry.Key, value common.Hash) {
		g := a.hostOf(key.Address, at)
		facts[g] = append(facts[g], fact{key, value})
	})
	return facts
}

// inTransit reports whether a group that does not host an address may have some of its state.
func (a *auditor) inTransit(g entry.Group, address common.Address, at entry.Position) bool {
	for move := range a.moving {
		if host, _ := a.net.Placement().At(address, at); move.Range.Contains(address) && host != g {
			return true
		}
	}
	return false
}

func (a *auditor) compareState(ctx context.Context) {
	factsOf := a.facts(a.Position)
	var mu sync.Mutex
	var groups errgroup.Group
	groups.SetLimit(16)
	for g, cursors := range a.cursors {
		groups.Go(func() error {
			want := factsOf(g)
			for _, c := range cursors {
				if _, halted := a.halted[c.host.Name]; halted {
					continue
				}
				differs := func(format string, args ...any) {
					mu.Lock()
					defer mu.Unlock()
					a.Mismatches.Addf(c.host.Name+" "+format, args...)
				}
				values, err := 0, c.page.err
				if err == nil {
					values, err = a.compareHost(ctx, c.host, a.Position, want, differs)
				}
				mu.Lock()
				if err != nil {
					a.Unchecked = append(a.Unchecked, fmt.Sprintf("%s: %v", c.host.Name, err))
				} else {
					a.Hosts, a.Values = a.Hosts+1, a.Values+values
				}
				mu.Unlock()
			}
			return nil
		})
	}
	groups.Wait()
}

// compareHost checks that a host has exactly the sorted facts, and the code that they name. It returns how many values the host has.
func (a *auditor) compareHost(ctx context.Context, host *peers.Member, at entry.Position, facts iter.Seq[fact], differs func(string, ...any)) (values int, _ error) {
	nextFact, stop := iter.Pull(facts)
	defer stop()
	want, more := nextFact()
	only := []*peers.Member{host}
	code := map[common.Hash]bool{}
	for next := new(entry.Key); next != nil; {
		page, err := ask(ctx, only, protocol.Scan, &protocol.ScanRequest{At: at, Start: *next})
		if err != nil {
			return 0, err
		}
		next = page.Next
		for i, key := range page.Keys {
			if a.inTransit(host.Group, key.Address, at) {
				continue
			}
			for values++; more && CompareKeys(want.key, key) < 0; want, more = nextFact() {
				differs("lacks %v", want.key)
			}
			var value common.Hash
			if more && want.key == key {
				value = want.value
				want, more = nextFact()
			}
			if page.Values[i] != value {
				differs("has %v at %v; the replay has %v in its group", page.Values[i], key, value)
			} else if key.Kind == entry.Code && entry.IsCodeHash(value) {
				code[value] = true
			}
		}
	}
	for ; more; want, more = nextFact() {
		differs("lacks %v", want.key)
	}
	for hash := range code {
		reply, err := ask(ctx, only, protocol.Code, &protocol.CodeRequest{Hash: hash})
		if err != nil {
			return 0, fmt.Errorf("code %v: %w", hash, err)
		}
		if crypto.Keccak256Hash(reply.Code) != hash {
			differs("has other code than %v under that hash", hash)
		}
	}
	return values, nil
}
