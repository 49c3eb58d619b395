package peers

import (
	"context"
	"sync"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/limits"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/wait"
	"weft.dev/weft/internal/platform/workers"
)

// Submit is AskLeader for a request of any size. A large one goes in pieces, each after the one
// before has been applied. Unless the context has ended, an error is permanent: don't send the request again.
func (n *Network) Submit(ctx context.Context, request *protocol.SubmitRequest) (reply *protocol.SubmitReply, ambiguous bool, err error) {
	return n.submit(ctx, request, func() {})
}

// GoSubmit is Submit with a callback. Requests leave in the order of the calls, without waiting for replies.
func (n *Network) GoSubmit(ctx context.Context, request *protocol.SubmitRequest, done func(reply *protocol.SubmitReply, ambiguous bool, err error)) {
	left := make(chan struct{})
	earlier := n.lastSubmit.Swap(&left)
	workers.Go(func() {
		if earlier != nil {
			<-*earlier
		}
		sent := sync.OnceFunc(func() { close(left) })
		reply, ambiguous, err := n.submit(ctx, request, sent)
		sent()
		done(reply, ambiguous, err)
	})
}

// submit calls sent once the last piece has left.
func (n *Network) submit(ctx context.Context, request *protocol.SubmitRequest, sent func()) (whole *protocol.SubmitReply, ambiguous bool, err error) {
	pieces := request.Pieces()
	for i, piece := range pieces {
		reply, unanswered, err := n.submitPiece(ctx, piece.Pack().Compress(), func() {
			if i == len(pieces)-1 {
				sent()
			}
		})
		if ambiguous = ambiguous || unanswered; err != nil {
			return nil, ambiguous || i > 0, err
		}
		if n.reachHead(&reply.Head); whole != nil {
			reply.Admissions = append(whole.Admissions, reply.Admissions...)
		}
		whole = reply
	}
	return whole, ambiguous, nil
}

// SendCode puts in the log the code that the sequencer found missing. It sends full pieces itself,
// and returns the rest, which is usually all, to travel with the submissions that need it.
//
// A node has one piece on its way at a time, so that other transactions never queue behind more.
func (n *Network) SendCode(ctx context.Context, missing []common.Hash, codeOf func(common.Hash) ([]byte, error)) (rest [][]byte, err error) {
	n.code.join()
	defer n.code.leave()
	var hashes []common.Hash
	size, seen := 0, map[common.Hash]bool{}
	for _, hash := range missing {
		if seen[hash] || n.code.isSent(hash) {
			continue
		}
		code, err := codeOf(hash)
		if err != nil {
			return nil, err
		}
		seen[hash], hashes, rest = true, append(hashes, hash), append(rest, code)
		if size += len(code); size >= limits.CodePieceBytes {
			if err := n.sendPiece(ctx, hashes, rest); err != nil {
				return nil, err
			}
			size, hashes, rest = 0, nil, nil
		}
	}
	return rest, nil
}

func (n *Network) sendPiece(ctx context.Context, hashes []common.Hash, codes [][]byte) error {
	n.code.sending.Lock()
	defer n.code.sending.Unlock()
	request := &protocol.SubmitRequest{Gateway: n.self}
	for i, hash := range hashes {
		if !n.code.isSent(hash) {
			request.Code = append(request.Code, codes[i])
		}
	}
	if request.Code == nil {
		return nil
	}
	_, _, err := n.Submit(ctx, request)
	if err == nil {
		n.code.noteSent(hashes)
	}
	return err
}

// codeUploads keeps calls of SendCode that overlap from sending the same code.
type codeUploads struct {
	sending wait.Mutex

	mu      sync.Mutex
	callers int
	sent    map[common.Hash]bool
}

// maxSentHashes bounds sent while calls keep overlapping.
const maxSentHashes = 8 * limits.Codes

func (u *codeUploads) join() {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.callers++
}

func (u *codeUploads) leave() {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.callers--; u.callers == 0 {
		u.sent = nil
	}
}

func (u *codeUploads) isSent(hash common.Hash) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.sent[hash]
}

func (u *codeUploads) noteSent(hashes []common.Hash) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.sent == nil || len(u.sent) > maxSentHashes {
		u.sent = map[common.Hash]bool{}
	}
	for _, hash := range hashes {
		u.sent[hash] = true
	}
}
