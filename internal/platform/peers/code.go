package peers

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

const (
	// codePatience is short, because the next node is as likely to have the code.
	codePatience = 5 * time.Millisecond
	// Once code has not come within codeWithin, its group is watched.
	codeWithin = 100 * time.Millisecond
	// A question for code outlasts its last caller by codeWantedFor, and its answer is kept for as long.
	codeWantedFor = time.Second
)

// ErrNoCode means that a contract's group is suspected to be down, and that no relay has given its code.
var ErrNoCode = errors.New("the group that has the code does not answer")

// Code returns the code with a hash, which the address has. It rarely depends on the address's own group, since relays have all code that was ever called.
// After ErrNoCode the question stays open for a while, so a caller that asks again gets an answer however late that comes.
func (n *Network) Code(ctx context.Context, address common.Address, hash common.Hash) ([]byte, error) {
	for down, again := false, codeWithin; ; {
		q := n.wantCode(address, hash)
		select {
		case <-q.done:
			if !errors.Is(q.err, errUnwanted) {
				return q.code, q.err
			}
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(again):
			if down, again = n.Watch(n.Placement().GroupOf(address)); down {
				return nil, ErrNoCode
			}
		}
	}
}

// OldCode returns code among an old entry's inputs, for which history has lost or dropped the block.
// Relays have it if it was ever witnessed, and the contract's hosts in any case.
func (n *Network) OldCode(ctx context.Context, w *entry.Work, hash common.Hash) ([]byte, error) {
	members := slices.Clone(n.relaysForCode())
	for i := range w.Entry.Claims {
		if c := &w.Entry.Claims[i]; c.Kind == entry.Code && w.Inputs[i] == hash {
			members = append(members, n.Hosts(n.Placement().GroupOf(c.Address))...)
			members = append(members, n.Hosts(c.Group)...) // not every node follows the moves
		}
	}
	reply, err := Ask(ctx, members, protocol.Code, &protocol.CodeRequest{Hash: hash}, Patience)
	if err != nil {
		return nil, err
	}
	return reply.Code, nil
}

var errUnwanted = errors.New("nobody waits for the code")

// A codeQuestion is shared by all who want one code.
type codeQuestion struct {
	wantedAt atomic.Int64
	done     chan struct{}
	code     []byte
	err      error
}

func (n *Network) wantCode(address common.Address, hash common.Hash) *codeQuestion {
	found, isOpen := n.codeQuestions.LoadOrStore(protocol.CodeRef{Address: address, Hash: hash}, &codeQuestion{done: make(chan struct{})})
	q := found.(*codeQuestion)
	if q.wantedAt.Store(now()); isOpen {
		return q
	}
	go func() {
		forget := func() { n.codeQuestions.Delete(protocol.CodeRef{Address: address, Hash: hash}) }
		if q.code, q.err = n.askForCode(q, address, hash); q.err != nil {
			forget()
		} else {
			time.AfterFunc(codeWantedFor, forget)
		}
		close(q.done)
	}()
	return q
}

// askForCode asks for as long as the code is wanted. It begins anew only if other nodes should have it by now.
func (n *Network) askForCode(q *codeQuestion, address common.Address, hash common.Hash) ([]byte, error) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	type answer struct {
		reply *protocol.CodeReply
		err   error
	}
	answers, asked := make(chan answer, 1), n.holdersOfCode(address)
	Go(ctx, asked, protocol.Code, &protocol.CodeRequest{Hash: hash}, codePatience, func(reply *protocol.CodeReply, err error) { answers <- answer{reply, err} })
	isNew := func(m *Member) bool { return !slices.Contains(asked, m) }
	for {
		select {
		case a := <-answers:
			if a.err != nil {
				return nil, a.err
			}
			return a.reply.Code, nil
		case <-time.After(codeWithin):
		}
		if now()-q.wantedAt.Load() > int64(codeWantedFor) {
			return nil, errUnwanted
		}
		if holders := n.holdersOfCode(address); len(holders) == 0 || slices.ContainsFunc(holders, isNew) {
			cancel()
			return n.askForCode(q, address, hash)
		}
	}
}

func (n *Network) holdersOfCode(address common.Address) []*Member {
	return slices.Concat(n.Hosts(n.Placement().GroupOf(address)), n.relaysForCode())
}

// relaysForCode leaves room for hosts among the members of one question.
func (n *Network) relaysForCode() []*Member {
	relays := n.Relays() // none once the network is closed
	return relays[:min(len(relays), maxAsked/2)]
}
