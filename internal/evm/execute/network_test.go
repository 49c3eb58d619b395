package execute_test

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/common/lru"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/attempt/agreement"
	"weft.dev/weft/internal/attempt/cache"
	"weft.dev/weft/internal/attempt/finish"
	"weft.dev/weft/internal/attempt/rerun"
	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/evm/execute"
	"weft.dev/weft/internal/gateway/draft"
	"weft.dev/weft/internal/gateway/txpool"
	"weft.dev/weft/internal/host/schedule"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/placement"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/step"
	"weft.dev/weft/internal/sequencer/order"
)

// A network is the cores, called one after another, for one transaction. It is also its pool's World.
type network struct {
	txpool.World // for what one gateway alone never asks

	file    *cluster.File
	machine *order.Machine
	hosts   []host
	log     map[common.Hash][]byte // the code in the log
	codes   cache.Codes            // the gateway's
	worker  *draft.Worker
	replies []func()

	relayCodes cache.Codes

	entry   *entry.Entry
	outcome *entry.Outcome
	err     error
}

// A host has only what its group keeps.
type host struct {
	values map[entry.Key]common.Hash
	code   map[common.Hash][]byte
}

func (h host) store(o *entry.Outcome) {
	for _, c := range o.Changes {
		h.values[c.Key] = c.After
	}
	for _, code := range o.Code {
		h.code[crypto.Keccak256Hash(code)] = code
	}
}

func newNetwork(pre types.GenesisAlloc) *network {
	n := &network{
		file: &cluster.File{ChainID: chainID, Groups: groups, Genesis: map[common.Address]cluster.Account{}},
		log:  map[common.Hash][]byte{}, codes: lru.NewSizeConstrainedCache[common.Hash, []byte](256 << 20),
		relayCodes: lru.NewSizeConstrainedCache[common.Hash, []byte](256 << 20),
	}
	for address, a := range pre {
		n.file.Genesis[address] = cluster.Account{Balance: (*hexutil.Big)(a.Balance), Nonce: a.Nonce, Code: a.Code, Storage: a.Storage}
	}
	for g := range entry.Group(groups) {
		n.hosts = append(n.hosts, host{map[entry.Key]common.Hash{}, map[common.Hash][]byte{}})
		n.hosts[g].store(n.file.GenesisOutcome(g))
	}
	n.machine = order.New(n.file)
	return n
}

var executor = execute.New(chainID)

const mostSteps = 1_000_000

// send takes a transaction through a gateway's pool. Time passes only while that has nothing else to do.
func (n *network) send(tx *evm.Tx) (result txpool.Result, err error) {
	clock, known, done := new(step.Clock), cache.New(1, n.codes), false
	pool := txpool.New(txpool.Config{Name: "gateway", ChainID: chainID, Seed: 1, Cache: known, Cores: 1, Waiting: 1}, clock, n)
	n.worker = draft.NewWorker(chainID, known)
	n.later(func() {
		pool.Receive(&txpool.Request{Tx: tx, Checked: true, Done: func(r txpool.Result, e error) { result, err, done = r, e, true }})
	})
	for steps := 0; !done; steps++ {
		if steps > mostSteps {
			return result, fmt.Errorf("the pool goes round in circles: %v", pool.Status().InState)
		}
		switch next := min(pool.Flush(), clock.Next()); {
		case done:
		case len(n.replies) > 0:
			n.replies[0]()
			n.replies = n.replies[1:]
		case next > time.Second:
			return result, fmt.Errorf("the pool is stuck: %v", pool.Status().InState)
		default:
			clock.Advance(next)
		}
	}
	if err = cmp.Or(n.err, err); err == nil && result.Outcome.Digest != n.outcome.Digest {
		err = errors.New("the gateway's run of the entry differs from the hosts'")
	}
	return result, err
}

func (n *network) Work(tasks []*draft.Task, done func()) {
	for _, task := range tasks {
		n.worker.Do(task)
	}
	n.later(done)
}

func (n *network) Execute(w *finish.Worker) {
	n.later(func() {
		for w.Next(func() {}) {
			w.Run(executor)
		}
	})
}

// The second run is a relay's.
var (
	roster        = agreement.NewRoster("gateway", []cluster.Node{{Name: "gateway"}, {Name: "relay", Role: cluster.Relay}}, nil)
	relayExecutor = execute.NewIndependent(chainID)
)

func (n *network) Roster() *agreement.Roster { return roster }

func (n *network) Rerun(_ string, request *protocol.RerunRequest, done func(*protocol.RerunReply, error)) {
	reply, _, err := rerun.Answer(relayExecutor, n.relayCodes, request)
	n.later(func() { done(reply, err) })
}

func (n *network) later(reply func()) { n.replies = append(n.replies, reply) }

func (n *network) GroupOf(a common.Address) entry.Group { return placement.ByHash(a, groups) }

func (n *network) host(a common.Address) host { return n.hosts[n.GroupOf(a)] }

func (n *network) Witness(g entry.Group, wants []protocol.Want, _ bool, done func(*protocol.WitnessReply, error)) {
	reply := &protocol.WitnessReply{Watermark: n.machine.Head().Position}
	for _, w := range wants {
		reply.Witnesses = append(reply.Witnesses, entry.Witness{Value: n.hosts[g].values[w.Key], AsOf: reply.Watermark})
	}
	n.later(func() { done(reply, nil) })
}

func (n *network) Slots(g entry.Group, request *protocol.SlotsRequest, done func(*protocol.SlotsReply, error)) {
	page := &protocol.SlotsReply{CodeHash: n.hosts[g].values[entry.Key{Address: request.Address, Kind: entry.Code}]}
	for k, value := range n.hosts[g].values {
		if k.Address == request.Address && k.Kind == entry.Storage && k.Slot.Cmp(request.Start) >= 0 {
			page.Slots = append(page.Slots, protocol.Slot{Key: k.Slot, Value: value})
		}
	}
	slices.SortFunc(page.Slots, func(a, b protocol.Slot) int { return a.Key.Cmp(b.Key) })
	if len(page.Slots) > request.Limit {
		page.Slots, page.Next = page.Slots[:request.Limit], page.Slots[request.Limit].Key
	}
	n.later(func() { done(page, nil) })
}

func (n *network) Code(c protocol.CodeRef, done func(error)) {
	n.codes.Add(c.Hash, n.host(c.Address).code[c.Hash])
	n.later(func() { done(nil) })
}

func (n *network) SendCode(missing []protocol.CodeRef, done func([][]byte)) {
	var all [][]byte
	for _, c := range missing {
		all = append(all, n.host(c.Address).code[c.Hash])
	}
	n.later(func() { done(all) })
}

// DryRun has every sender afford its value, so that one that can't is run all the same, as if it had just spent the money.
func (n *network) DryRun(_ string, _ *evm.Tx, done func(txpool.DryRun, error)) {
	n.later(func() { done(txpool.DryRun{Result: new(evm.Result)}, nil) })
}

func (n *network) Nonces(senders []common.Address, _ bool, done func(*protocol.NoncesReply, error)) {
	reply := n.machine.Nonces(&protocol.NoncesRequest{Senders: senders})
	n.later(func() { done(reply, nil) })
}

func (n *network) Find(_ common.Hash, _ uint64, done func(*entry.Place, error)) {
	n.later(func() { done(nil, nil) })
}

func (n *network) FindRecent(hash common.Hash, seq uint64, done func(*entry.Place, error)) {
	n.Find(hash, seq, done)
}

func (n *network) Outcome(_ *entry.Place, done func(*entry.Outcome, error)) {
	n.later(func() { done(n.outcome, n.err) })
}

// Entries fails, so a finisher that lacks an input asks for the Outcome.
func (n *network) Entries(_ *protocol.EntriesRequest, done func(*protocol.EntriesReply, error)) {
	n.later(func() { done(nil, errors.New("there is no relay")) })
}

func (n *network) Submit(request *protocol.SubmitRequest, done func(*protocol.SubmitReply, bool, error)) {
	batch, replies := n.machine.Apply(&protocol.Proposal{WallMs: int64(env.Time) * 1000, Requests: []*protocol.SubmitRequest{request}})
	for _, code := range batch.Code {
		n.log[crypto.Keccak256Hash(code)] = code
	}
	for _, e := range batch.Entries {
		if n.entry != nil {
			n.err = errors.New("the first attempt was void")
		} else {
			n.entry, n.err = e, n.execute(e)
		}
	}
	n.later(func() { done(replies[0], false, nil) })
}

// execute runs the entry on each participant, with nothing but the log.
func (n *network) execute(e *entry.Entry) error {
	tx, err := evm.Decode(e.Raw, e.Sender)
	if err != nil {
		return err
	}
	for _, g := range e.Groups {
		graph := schedule.New(g, 0)
		graph.Add(e, nil)
		o := executor.Run(&graph.Ready(nil)[0].Work, &tx.Message, func(hash common.Hash) ([]byte, bool) { return n.log[hash], n.log[hash] != nil })
		if o == nil || n.outcome != nil && o.Digest != n.outcome.Digest {
			return fmt.Errorf("group %d lacks code, or disagrees", g)
		}
		n.outcome = o
		n.hosts[g].store(o.Keep(g))
	}
	return nil
}

func (n *network) IsDown(entry.Group) bool { return false }
