package evm

import (
	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
)

// answers is a State that lets a message be run again without asking the real one twice.
type answers struct {
	state State
	given []answer
	next  int // in given
	// strayed means that a run did not begin with the questions of the one before.
	strayed bool
}

type answer struct {
	question
	value common.Hash
	code  []byte
	ok    bool
}

// A placedAnswer was given after so many of a run's accesses.
type placedAnswer struct {
	answer
	after int
}

type question struct {
	key    entry.Key // for code, its address and hash
	isCode bool
}

func (a *answers) reset(state State) { *a = answers{state: state, given: emptied(a.given)} }
func (a *answers) repeated() bool    { return !a.strayed && a.next == len(a.given) }

// recall begins with all that a world has been told in its last run.
func (a *answers) recall(w *world) {
	a.reset(w.state)
	others := w.otherAnswers
	for i := 0; ; i++ {
		for ; len(others) > 0 && others[0].after == i; others = others[1:] {
			a.given = append(a.given, others[0].answer)
		}
		if i == len(w.accesses) {
			return
		}
		a.given = append(a.given, answer{question: question{key: w.accesses[i].Key}, value: w.accesses[i].Before, ok: true})
	}
}

func (a *answers) Get(key entry.Key) (common.Hash, bool) {
	given := a.ask(question{key: key})
	return given.value, given.ok
}

func (a *answers) Code(address common.Address, hash common.Hash) ([]byte, bool) {
	given := a.ask(question{entry.Key{Address: address, Slot: hash}, true})
	return given.code, given.ok
}

func (a *answers) ask(q question) *answer {
	if a.next < len(a.given) {
		if a.given[a.next].question == q {
			a.next++
			return &a.given[a.next-1]
		}
		a.strayed = true
		for i := range a.given {
			if a.given[i].question == q {
				return &a.given[i]
			}
		}
	}
	fresh := answer{question: q}
	if q.isCode {
		fresh.code, fresh.ok = a.state.Code(q.key.Address, q.key.Slot)
	} else {
		fresh.value, fresh.ok = a.state.Get(q.key)
	}
	if !a.strayed {
		a.next++
	}
	a.given = append(a.given, fresh)
	return &a.given[len(a.given)-1]
}
