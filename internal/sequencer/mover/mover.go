// Package mover drives the moves that the log has begun: it scans the groups
// that have a range's state, and hands each page of keys to the sequencer.
//
// It keeps nothing of its own. The sequencer holds each move's cursor and takes
// a page only from there, so a mover may die at any moment, or meet another.
package mover

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"golang.org/x/sync/errgroup"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/limits"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/platform/wait"
)

const (
	lookInterval = 100 * time.Millisecond
	stepTimeout  = 5 * time.Second // for each call that a page takes
	// A page's witnesses are good for only two seconds. One that has taken longer than this is read again, now that its code is at hand.
	freshFor = time.Second
	// A host needs a moment to store its newest entries and to read a page.
	hostPatience = 250 * time.Millisecond
	// maxLag is how long the new group may take to reach the log's end, besides the round trips. After the
	// switch, the range's transactions would wait about as long.
	maxLag       = 300 * time.Millisecond
	maxPageCodes = 32
)

// Run drives all moves whenever it is on duty, until the context ends. Every sequencer runs it: see turn.
func Run(ctx context.Context, n *peers.Network, log *slog.Logger, onDuty, leads func() bool) {
	var driven sync.Map // by name
	var drivers sync.WaitGroup
	defer drivers.Wait()
	for range wait.Every(ctx, lookInterval) {
		if !onDuty() {
			continue
		}
		moves, _ := n.Moves(ctx) // it fails only when the context ends
		for _, move := range moves {
			id := name{move.Range, move.To}
			if _, busy := driven.LoadOrStore(id, true); busy {
				continue
			}
			drivers.Go(func() {
				defer driven.Delete(id)
				drive(ctx, n, log, id, onDuty, leads)
			})
		}
	}
}

// A name tells a move from the others that are under way.
type name struct {
	entry.Range
	to entry.Group
}

// drive takes a move further whenever it is this sequencer's turn, until the move ends.
func drive(ctx context.Context, n *peers.Network, log *slog.Logger, id name, onDuty, leads func() bool) {
	turn := turn{isMine: leads()}
	for onDuty() && ctx.Err() == nil {
		try, cancel := context.WithTimeout(ctx, stepTimeout)
		move, err := find(try, n, func(move *protocol.MoveState) bool { return id == name{move.Range, move.To} })
		pause := standbyInterval
		if move != nil && turn.hasCome(move, leads(), time.Now()) {
			err = advance(ctx, n, move)
			turn.tried(err == nil, leads(), time.Now())
			if pause = 0; err != nil {
				pause = lookInterval
			}
		}
		if cancel(); err != nil && ctx.Err() == nil {
			log.Warn("a move is held up", "range", id.Range, "why", err)
		}
		if move == nil || pause > 0 && !wait.For(ctx, pause) {
			return
		}
	}
}

// Find returns the move of exactly that range, or nil if none is under way. One that is superseded does not count.
func Find(ctx context.Context, n *peers.Network, r entry.Range) (*protocol.MoveState, error) {
	return find(ctx, n, func(move *protocol.MoveState) bool { return move.Range == r && move.Phase != protocol.Superseded })
}

func find(ctx context.Context, n *peers.Network, sought func(*protocol.MoveState) bool) (*protocol.MoveState, error) {
	moves, err := n.Moves(ctx)
	for _, move := range moves {
		if sought(&move) {
			return &move, nil
		}
	}
	return nil, err
}

// Request puts a request to the sequencer. A refusal is an error.
func Request(ctx context.Context, n *peers.Network, request *protocol.MoveRequest) error {
	reply, _, err := peers.AskLeader(ctx, n, protocol.Move, request)
	if err == nil && reply.Refusal != "" {
		return errors.New(reply.Refusal)
	}
	return err
}

// advance takes a move one page further.
func advance(ctx context.Context, n *peers.Network, move *protocol.MoveState) error {
	if err := keepPace(ctx, n, move); err != nil {
		return err
	}
	began, code := time.Now(), map[common.Hash][]byte{}
	page, err := scan(ctx, n, move, code)
	if err == nil && len(code) > 0 && time.Since(began) > freshFor {
		page, err = scan(ctx, n, move, code)
	}
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	return Request(ctx, n, &protocol.MoveRequest{Range: move.Range, To: move.To, Page: page})
}

func latest(ctx context.Context, n *peers.Network) (entry.Position, error) {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	head, err := n.Latest(ctx)
	if err != nil {
		return 0, err
	}
	return head.Position, nil
}

// keepPace waits, while copying, until the new group keeps up with the log: any page may be the last, and bring the switch.
func keepPace(ctx context.Context, n *peers.Network, move *protocol.MoveState) error {
	if move.Phase != protocol.Copying {
		return nil
	}
	for began := time.Now(); time.Since(began) < stepTimeout; {
		at, err := latest(ctx, n)
		if err != nil {
			return err
		}
		took, err := awaitStored(ctx, n, move.To, at)
		if err != nil || took < maxLag {
			return err
		}
		// Now the answer is at hand, so it takes only a round trip. The host had needed another, to its relay.
		roundTrip, err := awaitStored(ctx, n, move.To, at)
		if err != nil || took < maxLag+2*roundTrip {
			return err
		}
	}
	return fmt.Errorf("group %d does not keep up with the log", move.To)
}

// awaitStored returns how long it took to hear that a group has stored a position.
func awaitStored(ctx context.Context, n *peers.Network, g entry.Group, p entry.Position) (time.Duration, error) {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	asked := time.Now()
	_, err := peers.Ask(ctx, n.Hosts(g), protocol.Digest, &protocol.DigestRequest{At: p}, peers.Patience)
	return time.Since(asked), err
}

// scan reads the page at the move's cursor. The values are as of the log's end, and so are witnesses. It adds the page's code to what is known.
func scan(ctx context.Context, n *peers.Network, move *protocol.MoveState, known map[common.Hash][]byte) (*protocol.MovePage, error) {
	at, err := latest(ctx, n)
	if err != nil {
		return nil, err
	}
	call, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	group, copying := move.Groups[move.Scanned], move.Phase == protocol.Copying
	found, err := peers.Ask(call, n.Hosts(group), protocol.Scan, &protocol.ScanRequest{At: at, Start: move.Next, Owners: copying}, hostPatience)
	if err != nil {
		return nil, err
	}
	page := &protocol.MovePage{After: move.Last, Scanned: move.Scanned, Start: move.Next, Next: found.Next}
	var hashes []common.Hash
	for i, k := range found.Keys {
		if move.Range.EndsBefore(k.Address) || len(hashes) == maxPageCodes {
			page.Next = &k
			break
		}
		if !move.Range.Contains(k.Address) {
			continue // it is of another share
		}
		if !copying && n.Placement().GroupOf(k.Address) == group {
			continue // its own, from before the cancelled move
		}
		page.Claims = append(page.Claims, entry.Claim{Key: k, Witness: entry.Witness{Value: found.Values[i], AsOf: at}})
		if copying {
			page.Owners = append(page.Owners, found.Owners[i])
		}
		if copying && k.Kind == entry.Code && entry.IsCodeHash(found.Values[i]) {
			hashes = append(hashes, found.Values[i])
		}
	}
	if page.Next != nil && move.Range.EndsBefore(page.Next.Address) {
		page.Next = nil
	}
	page.Code, err = fetchCode(ctx, n, group, hashes, known)
	cutAtCodeBytes(page)
	return page, err
}

// cutAtCodeBytes ends a page before the code that takes it past a piece's size, unless that is its first. Only the genesis has such large codes.
func cutAtCodeBytes(page *protocol.MovePage) {
	for i, codes, size := 0, 0, 0; codes < len(page.Code); i++ {
		if page.Claims[i].Kind != entry.Code {
			continue
		}
		if size += len(page.Code[codes]); codes > 0 && size > limits.PieceBytes {
			page.Next = new(page.Claims[i].Key)
			page.Claims, page.Owners, page.Code = page.Claims[:i], page.Owners[:i], page.Code[:codes]
		}
		codes++
	}
}

// CheckGenesis refuses a range with a code that fits in no page.
func CheckGenesis(genesis map[common.Address]cluster.Account, r entry.Range) error {
	for address, account := range genesis {
		if r.Contains(address) && len(account.Code) > limits.GenesisCodeBytes {
			return rpc.Errorf(rpc.Invalid, "%s can't be moved: its code has %d bytes, and a move carries at most %d", address, len(account.Code), limits.GenesisCodeBytes)
		}
	}
	return nil
}

// fetchCode asks for all that is not known at once.
func fetchCode(ctx context.Context, n *peers.Network, g entry.Group, hashes []common.Hash, known map[common.Hash][]byte) ([][]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	code := make([][]byte, len(hashes))
	var calls errgroup.Group
	for i, hash := range hashes {
		if code[i] = known[hash]; code[i] != nil {
			continue
		}
		calls.Go(func() error {
			reply, err := peers.Ask(ctx, n.Hosts(g), protocol.Code, &protocol.CodeRequest{Hash: hash}, hostPatience)
			if err == nil {
				code[i] = reply.Code
			}
			return err
		})
	}
	err := calls.Wait()
	for i, hash := range hashes {
		known[hash] = code[i]
	}
	return code, err
}
