// Package checkpoint signs the roots of a sealed block's transactions and receipts, and gives the paths from those roots to one receipt.
//
// The roots are computed when somebody asks, and are never stored. So they cost the writer nothing, and the blocks of
// every release have them. See journal/checkpoints.md.
//
// One key signs only one history. A recovery begins a new log, which has another key: see Key. The two sides of a
// fork have the same key, and vows keep it to one of them: see Prover.vow.
package checkpoint

import (
	"cmp"
	"context"
	"crypto/ecdsa"
	"encoding/binary"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common/lru"
	"github.com/ethereum/go-ethereum/crypto"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"weft.dev/weft/internal/history/catalog"
	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/rpc"
)

// The trees of at most so many blocks, and so many transactions, are kept. They take about 80 bytes a transaction.
const (
	cachedBlocks       = 4096
	cachedTransactions = 1 << 20
)

// Key returns the key that signs the checkpoints of the log with this name.
func Key(secret []byte, log uint64) (*ecdsa.PrivateKey, error) {
	return crypto.ToECDSA(crypto.Keccak256([]byte("weft checkpoints"), secret, binary.BigEndian.AppendUint64(nil, log)))
}

// A Prover is safe for concurrent use.
type Prover struct {
	chainID uint64
	history *catalog.Catalog // only what is linked to its last segment
	others  Others

	cores    *semaphore.Weighted // for building trees. The writer keeps the rest
	building singleflight.Group

	mu     sync.Mutex
	cached lru.BasicLRU[catalog.BlockEnd, *trees]
	held   int // the transactions of the cached trees

	vowing *semaphore.Weighted // a lock
	// vowed is the last vow that a quorum has taken from this prover, without having a vow of another side.
	vowed atomic.Pointer[protocol.Vow]
}

// New returns the prover of a history.
func New(chainID uint64, history *catalog.Catalog, others Others) *Prover {
	return &Prover{
		chainID: chainID, history: history.Linked(), others: others,
		cores:  semaphore.NewWeighted(int64(max(runtime.GOMAXPROCS(0)/4, 1))),
		cached: lru.NewBasicLRU[catalog.BlockEnd, *trees](cachedBlocks),
		vowing: semaphore.NewWeighted(1),
	}
}

// Prove answers protocol.ProveReceipt. It is the only function that signs.
func (p *Prover) Prove(ctx context.Context, key *ecdsa.PrivateKey, request *protocol.ProveReceiptRequest) (*protocol.ProveReceiptReply, error) {
	if request.Block == 0 {
		return nil, rpc.Errorf(rpc.Invalid, "the genesis has no transactions, and no checkpoint")
	}
	began := time.Now()
	block, err := p.history.Block(ctx, request.Block)
	if err != nil {
		return nil, err
	}
	if err := p.history.Undisputed(block.First, block.Last); err != nil {
		return nil, err
	}
	asked, err := p.leavesAt(ctx, block, request.Index)
	if err != nil {
		return nil, err
	}
	reading := time.Since(began)
	t, building, err := p.treesOf(ctx, block)
	if err != nil {
		return nil, err
	}
	reply := &protocol.ProveReceiptReply{
		BlockHash: block.Ancestry.Hash(), Time: block.Time, TransactionsRoot: t.transactions.root, ReceiptsRoot: t.receipts.root,
		TransactionPath: t.transactions.path(uint64(request.Index), asked.transaction), ReceiptPath: t.receipts.path(uint64(request.Index), asked.receipt),
		Signer: crypto.PubkeyToAddress(key.PublicKey), WorkMicros: (reading + building).Microseconds(),
	}
	if err := p.maySign(ctx, reply.Signer, block); err != nil {
		return nil, err
	}
	if reply.Signature, err = crypto.Sign(reply.Proof(p.chainID, request).Checkpoint.Digest().Bytes(), key); err != nil {
		return nil, err
	}
	reply.Signature[crypto.RecoveryIDOffset] += 27
	return reply, nil
}

// leaves are a transaction and its receipt, as Ethereum's tries hold them.
type leaves struct{ transaction, receipt []byte }

func newLeaves(raw []byte, o *entry.Outcome) leaves { return leaves{raw, o.EncodeReceipt(raw)} }

func openingOf(b *segment.Block) leaves {
	return newLeaves(entry.Opening(b.Number, b.Ancestry).Raw, entry.OpeningOutcome(&entry.Place{Block: b.Number, Ancestry: b.Ancestry}))
}

// leavesOf returns what a block shows at a record's position.
func leavesOf(r *segment.Record) leaves {
	if r.Verdict == entry.Void {
		return newLeaves(entry.Voided(r.Entry.Rules, r.Entry.Position).Raw, &entry.Outcome{Verdict: entry.Committed})
	}
	return newLeaves(r.Entry.Raw, r.Receipt())
}

func (p *Prover) leavesAt(ctx context.Context, block *segment.Block, index uint32) (leaves, error) {
	if index == 0 {
		return openingOf(block), nil
	}
	position := block.First + entry.Position(index) - 1
	if position > block.Last {
		return leaves{}, rpc.Errorf(rpc.Invalid, "block %d has no transaction %d", block.Number, index)
	}
	r, err := p.history.Record(ctx, position)
	if err != nil {
		return leaves{}, err
	}
	return leavesOf(r), nil
}

// trees are those of one block.
type trees struct {
	transactions, receipts tree
	count                  int // of its transactions
}

// treesOf also says how long it took to build the trees, unless another question has paid for that.
func (p *Prover) treesOf(ctx context.Context, block *segment.Block) (_ *trees, took time.Duration, _ error) {
	end := catalog.BlockEnd{Number: block.Number, Hash: block.Hash}
	built, err, _ := p.building.Do(fmt.Sprint(end), func() (any, error) {
		p.mu.Lock()
		t, ok := p.cached.Get(end)
		if p.mu.Unlock(); ok {
			return t, nil
		}
		if err := p.cores.Acquire(ctx, 1); err != nil {
			return t, rpc.Errorf(rpc.NotReady, "the history node is busy with other proofs")
		}
		defer p.cores.Release(1)
		began := time.Now()
		t, err := p.build(context.WithoutCancel(ctx), block) // if the block takes too long, the client's next try finds the trees
		if took = time.Since(began); err == nil {
			p.keep(end, t)
		}
		return t, err
	})
	return built.(*trees), took, cmp.Or(err, ctx.Err())
}

func (p *Prover) build(ctx context.Context, block *segment.Block) (*trees, error) {
	transactions, receipts := newTreeBuilder(), newTreeBuilder()
	add := func(l leaves) {
		transactions.add(l.transaction)
		receipts.add(l.receipt)
	}
	add(openingOf(block))
	if err := p.history.EachOf(ctx, block, func(r *segment.Record) { add(leavesOf(r)) }); err != nil {
		return nil, err
	}
	return &trees{transactions.finish(), receipts.finish(), int(receipts.count)}, nil
}

func (p *Prover) keep(end catalog.BlockEnd, t *trees) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for p.held += t.count; p.cached.Len() == cachedBlocks || p.cached.Len() > 0 && p.held > cachedTransactions; {
		_, oldest, _ := p.cached.RemoveOldest()
		p.held -= oldest.count
	}
	p.cached.Add(end, t)
}
