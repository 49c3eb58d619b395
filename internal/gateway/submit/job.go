package submit

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// A job is one transaction in its sender's queue.
//
// It belongs to its sender's turns, except while it is placed: then it belongs
// to whoever waits for the outcome. The sender's lock guards placed, inLobby, parked and overtaken.
type job struct {
	tx      *evm.Tx
	placed  bool
	counted bool // among the unfinished attempts
	adopted bool // it is an orphan
	passed  bool // no lobby is to stop it
	guest   bool // its sender's home is another gateway
	resent  bool // it, or a later nonce, has been turned away before
	paced   bool // by a lobby's window
	next    bool // the log has all the nonces before it
	inLobby bool
	parked  bool // it has been, so it does not go before a rival that is
	// overtaken means that the log got its nonce while it was parked.
	overtaken bool

	doubt    bool           // a submission of it may be applied without our hearing
	funded   bool           // the sender was seen to have the value
	replaces entry.Position // its last void attempt
	voids    int            // mispredictions
	trials   int            // that it has waited for
	also     entry.Claims   // what earlier attempts needed
	steering []entry.Key    // keys to lease before the next attempt
	leased   []entry.Key    // keys that its attempts depend on, and that someone may have leased
	cost     time.Duration  // of one run
	expected expectation    // of its last attempt
	timeline Timeline

	saved atomic.Bool

	mu         sync.Mutex
	leaveLobby func() // if it came through one: makes room for the next from there
	sends      []*send
	over       bool
	result     Result
	err        error
}

// An expectation is what a prediction rested on.
type expectation struct {
	second  uint64 // the latest that it allowed for
	revert  bool
	chained bool // an earlier attempt of its sender was unfinished
}

// upsetAt names the likeliest cause of a void.
func (e expectation) upsetAt(place entry.Place) string {
	switch {
	case place.Time > e.second:
		return "clock"
	case e.revert:
		return "expected a revert"
	case e.chained:
		return "earlier nonce"
	}
	return "state"
}

// join has the send hear of the job's end, unless that is past.
func (j *job) join(s *send) bool {
	j.mu.Lock()
	defer j.mu.Unlock()
	if !j.over {
		j.sends = append(j.sends, s)
	}
	return !j.over
}

func (j *job) leave(s *send) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.sends = slices.DeleteFunc(j.sends, func(other *send) bool { return other == s })
}

// enter gives the job a place in a lobby's window. It may have ended while it waited for that.
func (j *job) enter(leave func()) {
	j.mu.Lock()
	over := j.over
	j.leaveLobby = leave
	if j.mu.Unlock(); over {
		leave()
	}
}

// stepAside is called when the job has ended or must wait for long.
func (j *job) stepAside() {
	j.mu.Lock()
	leave := j.leaveLobby
	if j.mu.Unlock(); leave != nil {
		leave()
	}
}

// end tells the sends, once result and err are set.
func (j *job) end() {
	j.mu.Lock()
	sends := j.sends
	j.sends, j.over = nil, true
	j.mu.Unlock()
	j.stepAside()
	for _, s := range sends {
		s.hear(j)
	}
}

// mayGoHome reports whether nothing would be lost if this gateway forgot the job.
func (j *job) mayGoHome() bool { return j.guest && !j.placed && !j.doubt && !j.saved.Load() }

func transaction(tx *evm.Tx) *protocol.Transaction {
	return &protocol.Transaction{Hash: tx.Hash, Sender: tx.From, Raw: tx.Raw}
}

func submission(tx *evm.Tx, claims entry.Claims, replaces entry.Position) protocol.Submission {
	return protocol.Submission{
		Attempt:  entry.Attempt{Hash: tx.Hash, Sender: tx.From, Nonce: tx.Nonce, Raw: tx.Raw, Claims: claims},
		Replaces: replaces,
	}
}
