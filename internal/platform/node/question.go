package node

import (
	"cmp"
	"context"
	"crypto/rand"
	"slices"
	"strings"
	"sync"
	"time"

	"weft.dev/weft/internal/model/protocol"
)

// A Question is a protocol.Question that has no ID yet. See there for its texts.
type Question struct {
	Topic                  protocol.Topic
	Unknown, Risk, Instead string
	// Accept, if set, is called with the answer before that counts. Its error goes to the operator, and leaves the question open.
	// It may be called twice, or just after the question was withdrawn.
	Accept func(context.Context, *protocol.Answer) error
}

// questions are what a node asks the operator, when it can't tell an honest case from one that would lose data or give a wrong answer.
// An open question shows in the node's log, its health and its metrics, and "weft confirm" answers it.
//
// Invariants: a topic has one question at most. An ID names one asking of one text, in one life of the node.
// So an answer never counts for a question that the operator has not been shown.
type questions struct {
	answered map[protocol.Topic]time.Duration // see Config.Confirms

	mu      sync.Mutex
	byTopic map[protocol.Topic]*asked
}

type asked struct {
	protocol.Question
	accept    func(context.Context, *protocol.Answer) error
	confirmed bool
	yes       chan struct{} // closed once confirmed
}

// Ask puts a question to the operator, and returns a channel that is closed once the answer is "yes". It never waits.
//
// Asking the same again changes nothing, and returns the same channel, even after the answer. Other texts under the same topic
// replace the question, and need an answer of their own. So name in them all that the answer vouches for, and nothing that keeps changing.
//
// The role itself holds back whatever depends on the answer, says so with SetNotReady, and goes on looking for evidence.
// It calls Withdraw once it has either. An answer does not outlast the process, unless the role stores what follows from it.
func (e *Env) Ask(q Question) <-chan struct{} {
	e.questions.mu.Lock()
	defer e.questions.mu.Unlock()
	text := protocol.Question{Topic: q.Topic, Unknown: q.Unknown, Risk: q.Risk, Instead: q.Instead}
	if last := e.questions.byTopic[q.Topic]; last != nil {
		if text.ID = last.ID; text == last.Question {
			return last.yes
		}
	}
	text.ID = strings.ToLower(rand.Text()[:8])
	a := &asked{Question: text, accept: q.Accept, yes: make(chan struct{})}
	if e.questions.byTopic == nil {
		e.questions.byTopic = map[protocol.Topic]*asked{}
	}
	e.questions.byTopic[q.Topic] = a
	e.Log.Warn("this node "+text.String(), "topic", q.Topic)
	if after, isAnswered := e.questions.answered[q.Topic]; after > 0 {
		time.AfterFunc(after, func() { e.questions.confirm(a) })
	} else if isAnswered {
		a.confirmed = true
		close(a.yes)
	}
	return a.yes
}

// Confirmed is Ask for a role that polls: it reports whether the answer has come.
func (e *Env) Confirmed(q Question) bool {
	select {
	case <-e.Ask(q):
		return true
	default:
		return false
	}
}

// Withdraw forgets a topic's question, if there is one, and its answer.
func (e *Env) Withdraw(topic protocol.Topic) {
	e.questions.mu.Lock()
	defer e.questions.mu.Unlock()
	if a := e.questions.byTopic[topic]; a != nil && !a.confirmed {
		e.Log.Info("a question needs no answer any more", "topic", topic, "question", a.ID)
	}
	delete(e.questions.byTopic, topic)
}

// Questions returns those that have no answer, by topic.
func (e *Env) Questions() (open []protocol.Question) {
	e.questions.mu.Lock()
	defer e.questions.mu.Unlock()
	for _, a := range e.questions.byTopic {
		if !a.confirmed {
			open = append(open, a.Question)
		}
	}
	slices.SortFunc(open, func(a, b protocol.Question) int { return cmp.Compare(a.Topic, b.Topic) })
	return open
}

func (q *questions) find(id string) *asked {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, a := range q.byTopic {
		if a.ID == id {
			return a
		}
	}
	return nil
}

// confirm reports whether this is the first answer.
func (q *questions) confirm(a *asked) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	if a.confirmed {
		return false
	}
	a.confirmed = true
	close(a.yes)
	return true
}

// withdrawAll is for when the role has ended, and nothing would act on an answer.
func (q *questions) withdrawAll() {
	q.mu.Lock()
	defer q.mu.Unlock()
	clear(q.byTopic)
}

func serveAnswers(e *Env) {
	protocol.Confirm.Handle(e.Server, func(ctx context.Context, answer *protocol.Answer) (*protocol.AnswerReply, error) {
		a := e.questions.find(answer.ID)
		if a == nil {
			return new(protocol.AnswerReply), nil
		}
		if a.accept != nil {
			if err := a.accept(ctx, answer); err != nil {
				return nil, err
			}
		}
		if e.questions.confirm(a) {
			e.Log.Warn("the operator has confirmed a question", "topic", a.Topic, "question", a.ID, "unknown", a.Unknown)
		}
		return &protocol.AnswerReply{Taken: true}, nil
	})
}
