package submit

import (
	"errors"
	"sync"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/peers"
)

const (
	questionsAtOnce = 4096
	maxQuestions    = 1 << 18
	maxAskingBytes  = maxJobBytes / 4
)

var errLogSilent = errors.New("the gateway is full, and the log does not answer")

// An inquiry puts one kind of question to the log, many at a time. An answer
// covers all that was saved before its question, and costs far less than an attempt.
type inquiry[Question, Answer any] struct {
	put func([]Question) ([]Answer, error)

	mu        sync.Mutex
	questions []Question
	askers    []func(Answer, error)
	running   bool
}

// ask does not block, and done must not.
func (in *inquiry[Question, Answer]) ask(q Question, done func(Answer, error)) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if len(in.questions) >= maxQuestions {
		go done(*new(Answer), errLogSilent)
		return
	}
	if in.questions, in.askers = append(in.questions, q), append(in.askers, done); !in.running {
		in.running = true
		go in.run()
	}
}

// consult is ask for a send, which it ends if there is no answer. The send's bytes are kept meanwhile, even once its client has left.
func consult[Question, Answer any](s *send, in *inquiry[Question, Answer], q Question, done func(Answer)) {
	size := int64(len(s.tx.Raw))
	answered := func(answer Answer, err error) {
		if s.askingBytes.Add(-size); err != nil {
			s.end(Result{}, err)
		} else {
			done(answer)
		}
	}
	if s.askingBytes.Add(size) > maxAskingBytes {
		answered(*new(Answer), errLogSilent)
	} else {
		in.ask(q, answered)
	}
}

// await is ask for a caller that can wait.
func (in *inquiry[Question, Answer]) await(q Question) (answer Answer, err error) {
	answered := make(chan struct{})
	in.ask(q, func(a Answer, e error) {
		answer, err = a, e
		close(answered)
	})
	<-answered
	return answer, err
}

func (in *inquiry[Question, Answer]) run() {
	for questions, askers := in.take(); len(questions) > 0; questions, askers = in.take() {
		answers, err := in.put(questions)
		if err != nil {
			answers = make([]Answer, len(questions))
		}
		for i, done := range askers {
			done(answers[i], err)
		}
	}
}

func (in *inquiry[Question, Answer]) take() ([]Question, []func(Answer, error)) {
	in.mu.Lock()
	defer in.mu.Unlock()
	n := min(len(in.questions), questionsAtOnce)
	questions, askers := in.questions[:n:n], in.askers[:n:n]
	if in.questions, in.askers, in.running = in.questions[n:], in.askers[n:], n > 0; len(in.questions) == 0 {
		in.questions, in.askers = nil, nil
	}
	return questions, askers
}

// askFreeNonces returns each sender's first nonce that has no attempt in the log.
func (p *Pipeline) askFreeNonces(senders []common.Address) ([]uint64, error) {
	reply, _, err := peers.AskLeader(p.ctx, p.env.Network, protocol.Nonces, &protocol.NoncesRequest{Senders: senders})
	if err != nil {
		return nil, err
	}
	p.noncesSeq.Store(reply.Seq)
	return reply.Free, nil
}

// askLogged returns which of the transactions the log holds.
func (p *Pipeline) askLogged(hashes []common.Hash) ([]bool, error) {
	head, err := p.env.Network.Latest(p.ctx)
	if err != nil {
		return nil, err
	}
	reply, err := peers.Ask(p.ctx, p.env.Network.Relays(), protocol.Holds, &protocol.HoldsRequest{Seq: head.Seq, Hashes: hashes}, peers.Patience)
	if err != nil {
		return nil, err
	}
	return reply.Held, nil
}
