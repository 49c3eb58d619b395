package verify

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/big"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"golang.org/x/sync/errgroup"

	"weft.dev/weft/internal/history/catalog"
	"weft.dev/weft/internal/history/remote"
	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
)

// patience is how long a node may give no useful answer before it counts as down.
const patience = 30 * time.Second

// ErrPruned means that a network can't be replayed from genesis: relays or hosts have pruned
// something that history does not give, because it is away, was dropped, or is not kept at all.
var ErrPruned = errors.New("the network does not give its whole past")

// Audit is what Network compared and found.
type Audit struct {
	Position entry.Position `json:"position"` // at which the hosts' state was compared
	Replayed int            `json:"replayed"`
	Void     int            `json:"void"`
	Sealed   int            `json:"sealed"`   // entries whose receipts came from history
	Inputs   int            `json:"inputs"`   // settlements and records that had some
	Outcomes int            `json:"outcomes"` // over all hosts
	Hosts    int            `json:"hosts"`    // whose whole state was compared
	Values   int            `json:"values"`   // over all of those
	// Unchecked says of each host that could not be read in full why not.
	Unchecked  []string   `json:"unchecked,omitempty"`
	Mismatches Mismatches `json:"mismatches"`
}

func (a *Audit) String() string {
	return fmt.Sprintf("up to position %d: %d replayed, %d void, %d read from history, the inputs of %d checked, %d outcomes and %d values compared on %d hosts, %d hosts unchecked, %d mismatches",
		a.Position, a.Replayed, a.Void, a.Sealed, a.Inputs, a.Outcomes, a.Values, a.Hosts, len(a.Unchecked), a.Mismatches.Count)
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
	net        *peers.Network
	log        *logReader
	oracle     *Oracle
	chain      *Chain
	block      Block
	index      uint32 // of the block's last entry so far
	nextLog    uint64 // the index of the block's next log
	cursors    map[entry.Group][]*cursor
	unsettled  map[entry.Position]expectation
	halted     map[string]entry.Position // by host
	lastSealed entry.Position            // the last that was read from history, whose record stands in for its settlement
	senders    map[common.Address]struct{}
	moving     map[entry.Placement]bool // by range and new group; other groups than their hosts may have state there
}

// Network replays a running network's log from genesis, leaving out the void entries, and compares every
// host's outcomes, the verdicts and inputs noted in the log, and at the end every host's whole state. Where relays
// or hosts have pruned, it reads history, and compares that one's receipts and inputs. The network may be under load.
// It fails if nobody has some part of the log, or the outcome of some entry.
func Network(ctx context.Context, file *cluster.File, net *peers.Network) (*Audit, error) {
	signer := types.LatestSignerForChainID(new(big.Int).SetUint64(file.ChainID))
	a := &auditor{
		net: net, log: &logReader{net: net, sealed: catalog.New(remote.Store(net), file), signer: signer},
		oracle: New(file.ChainID), chain: chainFrom(file.GenesisBlock),
		unsettled: map[entry.Position]expectation{}, senders: map[common.Address]struct{}{}, moving: map[entry.Placement]bool{},
	}
	release, err := a.oracle.openImport(ctx, file)
	if err != nil {
		return nil, err
	}
	defer release()
	genesis := types.GenesisAlloc{}
	for address, account := range file.Genesis {
		genesis[address] = types.Account{Balance: account.Balance.ToInt(), Nonce: account.Nonce, Code: account.Code, Storage: account.Storage}
		if !file.IsContract(account) && account.Nonce > 0 { // without a nonce, it may yet become a contract
			a.senders[address] = struct{}{}
		}
	}
	a.oracle.Load(genesis)
	for address := range file.GenesisDelegators() {
		a.oracle.db.authorities.Store(address, nil)
	}
	a.oracle.SetBlockHashes(a.chain.Hash)
	a.findHalted()

	// Hosts keep old state only for their retention. So after a long pass it makes another over
	// what has been added meanwhile, for as long as that brings it nearer to the end of the log.
	for before := time.Duration(math.MaxInt64); ; {
		began := time.Now()
		if err := a.replayToEnd(ctx); errors.Is(err, errHalted) {
			break
		} else if err != nil {
			return nil, err
		}
		took := time.Since(began)
		if took < file.Retention()/4 || took >= before {
			break
		}
		before = took
	}
	a.compareState(ctx)
	return &a.Audit, cmp.Or(a.oracle.world.imported.err(), ctx.Err())
}

// replayToEnd goes on to where the log ends now.
func (a *auditor) replayToEnd(ctx context.Context) error {
	asking, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	head, err := a.net.Latest(asking)
	if err != nil {
		return fmt.Errorf("asking the sequencers for the end of the log: %w", err)
	}
	tasks, ctx := errgroup.WithContext(ctx)
	a.cursors = map[entry.Group][]*cursor{}
	for _, host := range a.net.WithRole(cluster.Host) {
		last := head.Position
		if end, halted := a.halted[host.Name]; halted {
			last = end
		}
		a.cursors[host.Group] = append(a.cursors[host.Group], openCursor(ctx, host, a.Position, last))
	}
	a.Position = head.Position
	pages := make(chan []batch, 2)
	tasks.Go(func() error {
		defer close(pages)
		return a.log.read(ctx, head, pages)
	})
	tasks.Go(func() error {
		for page := range pages {
			for _, b := range page {
				if err := a.replay(ctx, b); err != nil {
					return err
				}
			}
		}
		return nil
	})
	return tasks.Wait()
}

func ask[Request, Reply any](ctx context.Context, members []*peers.Member, method *rpc.Method[Request, Reply], request *Request) (*Reply, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	return peers.Ask(ctx, members, method, request, 2*time.Second)
}

func (a *auditor) replay(ctx context.Context, b batch) error {
	if err := a.checkPlaces(b.Batch); err != nil {
		return err
	}
	for i, e := range b.Entries {
		outcomes := a.outcomesOf(e)
		var record *segment.Record
		if b.records != nil {
			record, a.lastSealed = b.records[i], e.Position
		} else if len(outcomes) == 0 {
			err := a.silence(e.Groups)
			if err == nil || a.isHalted(e) {
				record, err = a.log.record(ctx, e.Position)
			}
			if err != nil && a.isHalted(e) {
				a.Position = e.Position - 1
				return errHalted
			}
			if err != nil {
				return fmt.Errorf("no host of groups %v has the outcome of position %d: %w", e.Groups, e.Position, err)
			}
		}
		a.compareHosts(e, outcomes)
		inputs := a.inputsOf(e)
		if record != nil {
			a.compareRecord(record, inputs, outcomes)
			outcomes = append(outcomes, hostOutcome{"history", record.Receipt()})
		}
		if right := a.replayEntry(e, b.messages[i], outcomes); b.records == nil {
			a.expectSettlement(e, inputs, right, record)
		}
		a.compareHalted(ctx, e.Position)
	}
	for i := range b.Settled {
		if b.Settled[i].Position > a.lastSealed {
			a.compareSettlement(&b.Settled[i])
		}
	}
	return nil
}

// checkPlaces holds a batch and its entries to the chain of headers.
func (a *auditor) checkPlaces(b *entry.Batch) error {
	if b.Block != a.block.Number {
		a.block, a.index, a.nextLog = Block{Number: b.Block, Time: b.Time, Mix: b.Ancestry.Mix()}, 0, 1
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
		if e.Rules.Has(compat.CountedLogs) && e.FirstLog != a.nextLog {
			a.Mismatches.Addf("the logs of position %d begin at index %d, not %d", e.Position, e.FirstLog, a.nextLog)
		}
		a.nextLog += uint64(e.LogRoom())
	}
	return nil
}

func (a *auditor) compareHosts(e *entry.Entry, outcomes []hostOutcome) {
	for _, other := range outcomes {
		if first := outcomes[0]; other.Verdict != first.Verdict || other.Digest != first.Digest {
			a.Mismatches.Addf("position %d: %s and %s have different outcomes", e.Position, first.host, other.host)
		}
	}
	a.Outcomes += len(outcomes)
}

// compareRecord holds history's inputs to the replay's, and its verdict to the hosts'. replayEntry checks its receipt.
func (a *auditor) compareRecord(record *segment.Record, inputs []byte, outcomes []hostOutcome) {
	e := record.Entry
	a.Sealed++
	if len(outcomes) > 0 && outcomes[0].Verdict != record.Verdict {
		a.Mismatches.Addf("position %d: %s and history have different verdicts", e.Position, outcomes[0].host)
	}
	if got := e.PackInputs(record.Work().Inputs); len(got) > 0 {
		a.Inputs++
		if !bytes.Equal(got, inputs) {
			a.Mismatches.Addf("position %d: history has the inputs %x; the replay has %x", e.Position, got, inputs)
		}
	}
}

// replayEntry takes the hosts' or history's word for it that an entry is void.
// If it had an effect all the same, the hosts' state will differ.
// It returns one of the outcomes that agree with the replay, or else the first.
func (a *auditor) replayEntry(e *entry.Entry, msg *core.Message, outcomes []hostOutcome) *entry.Outcome {
	right := outcomes[0].Outcome
	if e.IsStep() {
		move := entry.Placement{Range: e.Moves[0].Range, Group: e.Moves[0].To}
		if a.moving[move] = true; e.Moves[0].Step == entry.End {
			delete(a.moving, move)
		}
		return right
	}
	if outcomes[0].Verdict == entry.Void {
		a.Void++
		return right
	}
	if msg == nil {
		a.Mismatches.Addf("position %d: its bytes are not transaction %v, nonce %d of %v", e.Position, e.Hash, e.Nonce, e.Sender)
		return right
	}
	a.Replayed++
	a.senders[msg.From] = struct{}{}
	want, err := a.oracle.Apply(*msg, Block{Number: e.Block, Time: e.Time, Mix: e.Ancestry.Mix(), NoDeploy: e.NoDeploy, Expired: e.Deadline.HasPassed(e.Block, e.Time)})
	if err != nil {
		a.Mismatches.Addf("position %d (%v) could not have run there: %v", e.Position, e.Hash, err)
		return right
	}
	if e.Rules.Has(compat.CountedLogs) && uint32(want.Logs) > e.LogRoom() {
		a.Mismatches.Addf("position %d (%v) has %d logs, and room for %d", e.Position, e.Hash, want.Logs, e.LogRoom())
	}
	for _, out := range outcomes {
		if got := ReceiptOf(msg, out.Outcome); got != want {
			a.Mismatches.Addf("position %d (%v): %s says %v; the replay %v", e.Position, e.Hash, out.host, got, want)
		} else {
			right = out.Outcome
		}
	}
	return right
}

// inputsOf packs the values that the entry's stale claims have in the replay, which must have come to just before it.
func (a *auditor) inputsOf(e *entry.Entry) []byte {
	if e.Exact() {
		return nil
	}
	inputs := make([]common.Hash, len(e.Claims))
	for i := range e.Claims {
		if c := &e.Claims[i]; c.Writer != 0 {
			inputs[i] = a.valueOf(c.Key)
		}
	}
	return e.PackInputs(inputs)
}

// valueOf returns what a key holds at the replay's present position.
func (a *auditor) valueOf(key entry.Key) common.Hash {
	_, sends := a.senders[key.Address]
	return a.oracle.value(key, sends)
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
