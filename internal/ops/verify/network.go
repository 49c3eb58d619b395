package verify

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/big"
	"runtime"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"golang.org/x/sync/errgroup"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
)

// patience is how long a node may give no useful answer before it counts as down.
const patience = 30 * time.Second

// ErrPruned means that a network has run for longer than its retention, and cannot be replayed from genesis.
var ErrPruned = errors.New("the network no longer has its whole past; give it a longer retention")

// Audit is what Network compared and found.
type Audit struct {
	Position entry.Position `json:"position"` // the end of the log when the audit began
	Replayed int            `json:"replayed"`
	Void     int            `json:"void"`
	Inputs   int            `json:"inputs"`   // settlements that had some
	Outcomes int            `json:"outcomes"` // over all hosts
	Hosts    int            `json:"hosts"`    // whose whole state was compared
	Values   int            `json:"values"`   // over all of those
	// Unchecked says of each host that could not be read in full why not.
	Unchecked  []string   `json:"unchecked,omitempty"`
	Mismatches Mismatches `json:"mismatches"`
}

func (a *Audit) String() string {
	return fmt.Sprintf("up to position %d: %d replayed, %d void, the inputs of %d checked, %d outcomes and %d values compared on %d hosts, %d hosts unchecked, %d mismatches",
		a.Position, a.Replayed, a.Void, a.Inputs, a.Outcomes, a.Values, a.Hosts, len(a.Unchecked), a.Mismatches.Count)
}

// Err is nil if every host was checked and nothing differed.
func (a *Audit) Err() error {
	if a.Mismatches.Count == 0 && len(a.Unchecked) > 0 {
		return fmt.Errorf("%d hosts could not be checked, the first: %s", len(a.Unchecked), a.Unchecked[0])
	}
	return a.Mismatches.Err()
}

type auditor struct {
	Audit
	net       *peers.Network
	oracle    *Oracle
	chain     *Chain
	block     Block
	index     uint32 // of the block's last entry so far
	cursors   map[entry.Group][]*cursor
	unsettled map[entry.Position]entry.Settlement // what the log should come to say
	senders   map[common.Address]struct{}
	moving    map[entry.Range]bool // other groups than their hosts may have state there
}

// Network replays a running network's log from genesis, leaving out the void entries, and compares every
// host's outcomes, the verdicts and inputs noted in the log, and at the end every host's whole state. The network may be
// under load. It fails if the start of the log has been pruned, or no participant of some entry answers.
func Network(ctx context.Context, file *cluster.File, net *peers.Network) (*Audit, error) {
	headCtx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	head, err := net.Latest(headCtx)
	if err != nil {
		return nil, fmt.Errorf("asking the sequencers for the end of the log: %w", err)
	}
	a := &auditor{
		Audit: Audit{Position: head.Position}, net: net, oracle: New(file.ChainID), chain: NewChain(),
		cursors: map[entry.Group][]*cursor{}, unsettled: map[entry.Position]entry.Settlement{}, senders: map[common.Address]struct{}{},
		moving: map[entry.Range]bool{},
	}
	genesis := types.GenesisAlloc{}
	for address, account := range file.Genesis {
		genesis[address] = types.Account{Balance: account.Balance.ToInt(), Nonce: account.Nonce, Code: account.Code, Storage: account.Storage}
		if len(account.Code) == 0 {
			a.senders[address] = struct{}{}
		}
	}
	a.oracle.Load(genesis)
	a.oracle.SetBlockHashes(a.chain.Hash)

	tasks, taskCtx := errgroup.WithContext(ctx)
	for _, host := range net.WithRole(cluster.Host) {
		a.cursors[host.Group] = append(a.cursors[host.Group], openCursor(taskCtx, host, head.Position))
	}
	pages := make(chan []batch, 2)
	tasks.Go(func() error {
		defer close(pages)
		return readLog(taskCtx, net, head.Seq, types.LatestSignerForChainID(new(big.Int).SetUint64(file.ChainID)), pages)
	})
	tasks.Go(func() error {
		for page := range pages {
			for _, b := range page {
				if err := a.replay(b); err != nil {
					return err
				}
			}
		}
		return nil
	})
	if err := tasks.Wait(); err != nil {
		return nil, err
	}
	a.compareState(ctx)
	return &a.Audit, ctx.Err()
}

// batch is a step of the log with its transactions decoded: nil where one is not what its entry says.
type batch struct {
	*entry.Batch
	messages []*core.Message
}

func readLog(ctx context.Context, net *peers.Network, last uint64, signer types.Signer, pages chan<- []batch) error {
	for seq := uint64(0); seq < last; {
		reply, err := ask(ctx, net.Relays(), protocol.Tail, &protocol.TailRequest{After: seq})
		if rpc.CodeOf(err) == rpc.Pruned {
			return fmt.Errorf("reading the log: %w", ErrPruned)
		} else if err != nil {
			return fmt.Errorf("reading the log: %w", err)
		}
		var page []batch
		var decoders errgroup.Group
		decoders.SetLimit(runtime.GOMAXPROCS(0))
		for _, b := range reply.Batches[:min(uint64(len(reply.Batches)), last-seq)] {
			if seq++; b.Seq != seq {
				return fmt.Errorf("the log has batch %d where %d belongs", b.Seq, seq)
			}
			messages := make([]*core.Message, len(b.Entries))
			page = append(page, batch{b, messages})
			decoders.Go(func() error {
				for i, e := range b.Entries {
					messages[i] = decode(e, signer)
				}
				return nil
			})
		}
		decoders.Wait()
		select {
		case pages <- page:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

func decode(e *entry.Entry, signer types.Signer) *core.Message {
	tx := new(types.Transaction)
	if tx.UnmarshalBinary(e.Raw) != nil || tx.Hash() != e.Hash || tx.Nonce() != e.Nonce {
		return nil
	}
	if msg, err := core.TransactionToMessage(tx, signer, nil); err == nil && msg.From == e.Sender {
		return msg
	}
	return nil
}

func ask[Request, Reply any](ctx context.Context, members []*peers.Member, method *rpc.Method[Request, Reply], request *Request) (*Reply, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	return peers.Ask(ctx, members, method, request, 2*time.Second)
}

func (a *auditor) replay(b batch) error {
	if err := a.checkPlaces(b.Batch); err != nil {
		return err
	}
	for i, e := range b.Entries {
		outcomes := a.outcomesOf(e)
		if len(outcomes) == 0 {
			return fmt.Errorf("no host of groups %v has the outcome of position %d: %w", e.Groups, e.Position, a.silence(e.Groups))
		}
		a.replayEntry(e, b.messages[i], outcomes)
	}
	for _, got := range b.Settled {
		want := a.unsettled[got.Position]
		if got.Sender != want.Sender || got.Nonce != want.Nonce || got.Verdict != want.Verdict || got.GasUsed != want.GasUsed {
			a.Mismatches.Addf("the log notes %+v, but the hosts' outcome is %+v", got, want)
		}
		if len(got.Inputs) > 0 { // a gateway is not always told them
			if a.Inputs++; !bytes.Equal(got.Inputs, want.Inputs) {
				a.Mismatches.Addf("position %d: the log notes the inputs %x; the replay has %x", got.Position, got.Inputs, want.Inputs)
			}
		}
		delete(a.unsettled, got.Position)
	}
	return nil
}

// checkPlaces holds a batch and its entries to the chain of headers.
func (a *auditor) checkPlaces(b *entry.Batch) error {
	if b.Block != a.block.Number {
		a.block, a.index = Block{Number: b.Block, Time: b.Time}, 0
	}
	if err := a.chain.Reach(a.block); err != nil {
		return err
	}
	if want, _ := a.chain.Hash(b.Block); b.Ancestry.Hash() != want || b.Time != a.block.Time {
		a.Mismatches.Addf("batch %d gives block %d the hash %v and time %d, not %v and %d", b.Seq, b.Block, b.Ancestry.Hash(), b.Time, want, a.block.Time)
	}
	for _, e := range b.Entries {
		if a.index++; e.Block != b.Block || e.Time != b.Time || e.Ancestry != b.Ancestry || e.Index != a.index {
			a.Mismatches.Addf("position %d is not at index %d of block %d, or has another header", e.Position, a.index, b.Block)
		}
	}
	return nil
}

// replayEntry takes the hosts' word for it that an entry is void, as long as they all say so.
// If it had an effect all the same, their state will differ.
func (a *auditor) replayEntry(e *entry.Entry, msg *core.Message, outcomes []hostOutcome) {
	first := outcomes[0]
	for _, other := range outcomes[1:] {
		if other.Verdict != first.Verdict || other.Digest != first.Digest {
			a.Mismatches.Addf("position %d: %s and %s have different outcomes", e.Position, first.host, other.host)
		}
	}
	a.Outcomes += len(outcomes)
	a.unsettled[e.Position] = entry.Settlement{Position: e.Position, Sender: e.Sender, Nonce: e.Nonce, Verdict: first.Verdict, GasUsed: first.GasUsed, Inputs: a.inputsOf(e)}
	if e.IsStep() {
		if a.moving[e.Moves[0].Range] = true; e.Moves[0].Step == entry.End {
			delete(a.moving, e.Moves[0].Range)
		}
		return
	}
	if first.Verdict == entry.Void {
		a.Void++
		return
	}
	if msg == nil {
		a.Mismatches.Addf("position %d: its bytes are not transaction %v, nonce %d of %v", e.Position, e.Hash, e.Nonce, e.Sender)
		return
	}
	a.Replayed++
	a.senders[msg.From] = struct{}{}
	want, err := a.oracle.Apply(*msg, Block{Number: e.Block, Time: e.Time})
	if err != nil {
		a.Mismatches.Addf("position %d (%v) could not have run there: %v", e.Position, e.Hash, err)
		return
	}
	for _, out := range outcomes {
		if got := ReceiptOf(msg, out.Outcome); got != want {
			a.Mismatches.Addf("position %d (%v): %s says %v; the replay %v", e.Position, e.Hash, out.host, got, want)
		}
	}
}

// inputsOf packs the values that the entry's stale claims have in the replay, which must have come to just before it.
func (a *auditor) inputsOf(e *entry.Entry) []byte {
	if e.Exact() {
		return nil
	}
	inputs := make([]common.Hash, len(e.Claims))
	for i := range e.Claims {
		if c := &e.Claims[i]; c.Writer != 0 {
			_, sends := a.senders[c.Address]
			inputs[i] = a.oracle.value(c.Key, sends)
		}
	}
	return e.PackInputs(inputs)
}

// ReceiptOf summarises what hosts made of msg.
func ReceiptOf(msg *core.Message, o *entry.Outcome) Receipt {
	var created common.Address
	if msg.To == nil {
		created = crypto.CreateAddress(msg.From, msg.Nonce)
	}
	logs := make([]*types.Log, len(o.Logs))
	for i, log := range o.Logs {
		logs[i] = &types.Log{Address: log.Address, Topics: log.Topics, Data: log.Data}
	}
	return NewReceipt(o.Verdict == entry.Committed, o.GasUsed, created, logs)
}
