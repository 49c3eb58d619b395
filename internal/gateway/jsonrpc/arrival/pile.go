package arrival

import (
	"time"

	"weft.dev/weft/internal/gateway/jsonrpc/tcpinfo"
)

// A Pile is what lies unread in one WebSocket. It may take any time to read, since requests are begun in order. Only the socket's reader uses it.
//
// A byte that is not in the socket at some time was sent later, unless a full socket or a pause has held it back at its client.
// So a pile's age goes by which bytes had come by then, but only at times when the socket has had room for a while.
type Pile struct {
	pauses *Pauses
	Since  time.Time // no byte of the last read, or after it, was sent earlier

	mark  time.Time // becomes since once the bytes ahead have been read
	ahead int

	// room grows while the socket has room, up to afterPause, and shrinks while it is crowded. A pause ends it.
	room  time.Duration
	noted time.Time // what happened until then has been counted
	// stillCrowded holds from when the socket was crowded until a read has emptied it, since the kernel may keep its client waiting until then.
	stillCrowded bool
	paused       time.Time // when the last pause that has been counted ended
}

// NewPile is for a socket that has just been opened, so it is empty.
func NewPile(p *Pauses, now time.Time) *Pile {
	_, ended := p.last(now)
	return &Pile{pauses: p, Since: now, mark: now, room: AfterPause, noted: now, paused: ended}
}

// NoteRead notes a read of n bytes, and what the socket held just before it. That was the most that it held since the last.
// If it was empty, to is when the bytes came.
func (p *Pile) NoteRead(from, to time.Time, held tcpinfo.Unread, n int) {
	held.Crowded = held.Crowded || p.stillCrowded && held.Bytes > 0
	p.stillCrowded = held.Crowded && n < held.Bytes
	known := from // the socket held no more until then
	if held.Bytes == 0 {
		known = to
	}
	began, ended := p.pauses.last(to)
	if ended.After(p.paused) {
		if began.After(p.noted) {
			p.pass(Earlier(began, known), held)
		}
		if p.room, p.paused = 0, ended; ended.After(p.noted) {
			p.noted = ended
		}
	}
	if !ended.After(from) { // a reader that waited through a pause may wake long after its bytes came
		p.pass(known, held)
	}
	p.ahead, p.noted = p.ahead-n, to
}

// pass counts the time up to t, in which the gateway ran and the socket held no more than that.
func (p *Pile) pass(t time.Time, held tcpinfo.Unread) {
	if took := max(t.Sub(p.noted), 0); held.Crowded {
		p.room = max(p.room-took, 0)
	} else {
		p.room = min(p.room+took, AfterPause)
	}
	if p.noted = t; p.ahead > 0 {
		return
	}
	if p.Since = p.mark; p.room == AfterPause && !held.Crowded {
		if p.mark, p.ahead = t, held.Bytes; held.Bytes == 0 {
			p.Since = t
		}
	}
}

func Earlier(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
}
