package ethapi

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"weft.dev/weft/internal/gateway/identity"
	"weft.dev/weft/internal/gateway/share"
	"weft.dev/weft/internal/gateway/txpool"
)

// The txpool namespace shows a client its own unfinished transactions at this gateway. To show those of
// other clients would let it trade ahead of them. A transaction is queued while an earlier nonce is missing, and else pending.
type pool struct{ *Backend }

// A client without a key is named by its IP address, which strangers behind the same router or proxy have too.
var errPoolNeedsKey = errors.New("only a client with an API key can list its unfinished transactions")

const (
	// The pool's loops give one part in listingShare of their time to listing, whoever asks.
	listingShare = 50
	// transactionBytes is about the JSON of a transaction, without its data.
	transactionBytes = 700
)

type byReadiness[T any] struct {
	Pending T `json:"pending"`
	Queued  T `json:"queued"`
}

func (b *byReadiness[T]) of(tx txpool.Unfinished) *T {
	if tx.IsEarly {
		return &b.Queued
	}
	return &b.Pending
}

type byNonce = map[uint64]*Transaction

// list calls a transaction early only if it is behind a gap, as go-ethereum does. In the pool it is early also while the one before it waits.
func (p pool) list(ctx context.Context) ([]txpool.Unfinished, error) {
	all, err := p.unfinished(ctx)
	slices.SortFunc(all, func(a, b txpool.Unfinished) int { return cmp.Or(a.From.Cmp(b.From), cmp.Compare(a.Nonce, b.Nonce)) })
	for i := 1; i < len(all); i++ {
		before, tx := &all[i-1], &all[i]
		if follows := tx.From == before.From && tx.Nonce <= before.Nonce+1; follows && !before.IsEarly {
			tx.IsEarly = false
		}
	}
	return all, err
}

func (p pool) unfinished(ctx context.Context) ([]txpool.Unfinished, error) {
	turn, endTurn := context.WithCancel(context.WithoutCancel(ctx))
	keepTurn := context.AfterFunc(ctx, endTurn)
	if err := p.listing.Take(turn, identity.Of(ctx)); err != nil || !keepTurn() {
		return nil, ctx.Err()
	}
	began := time.Now()
	defer func() { time.AfterFunc(min(listingShare*time.Since(began), time.Second), endTurn) }()
	return p.pipeline.Unfinished(identity.Of(ctx)), nil
}

func (p pool) Status(ctx context.Context) (counts byReadiness[hexutil.Uint], _ error) {
	all, err := p.list(ctx)
	for _, tx := range all {
		*counts.of(tx)++
	}
	return counts, err
}

func (p pool) Content(ctx context.Context) (byReadiness[map[string]byNonce], error) {
	return p.content(ctx, nil)
}

func (p pool) ContentFrom(ctx context.Context, sender common.Address) (byReadiness[byNonce], error) {
	all, err := p.content(ctx, &sender)
	return byReadiness[byNonce]{all.Pending[sender.Hex()], all.Queued[sender.Hex()]}, err
}

// content lists all senders' transactions, or only those of one. That sender is listed even if it has none.
func (p pool) content(ctx context.Context, only *common.Address) (byReadiness[map[string]byNonce], error) {
	content := byReadiness[map[string]byNonce]{map[string]byNonce{}, map[string]byNonce{}}
	if !identity.IsTeam(identity.Of(ctx)) {
		return content, errPoolNeedsKey
	}
	if only != nil {
		content.Pending[only.Hex()], content.Queued[only.Hex()] = byNonce{}, byNonce{}
	}
	if err := p.AwaitDebt(ctx); err != nil {
		return content, err
	}
	all, err := p.list(ctx)
	for i := 0; i < len(all) && err == nil; i++ {
		tx := all[i]
		if only != nil && tx.From != *only {
			continue
		}
		senders, sender := *content.of(tx), tx.From.Hex()
		if senders[sender] == nil {
			senders[sender] = byNonce{}
		}
		senders[sender][tx.Nonce], err = NewTransaction(tx.Raw, tx.From, nil)
		err = cmp.Or(err, share.Reserve(ctx, transactionBytes+2*len(tx.Raw)))
	}
	return content, err
}
