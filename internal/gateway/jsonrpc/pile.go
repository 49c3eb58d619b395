package jsonrpc

import "time"

// longestPile bounds how long after a pause a socket's requests count as old, or one that is never idle would get no poll through.
const longestPile = 20 * time.Second

// A pile is what has gathered in one WebSocket while the gateway did not run. It may take long to read, since requests are begun in order.
// It is gone once the socket's reader has waited for more for afterPause in all. Only that reader uses it.
type pile struct {
	pauses       *pauses
	began, ended time.Time     // the pauses did during which it gathered
	waited       time.Duration // in reads, since then
}

// newPile is for a socket that has just been opened, so it is empty.
func newPile(p *pauses, now time.Time) *pile {
	_, ended := p.last(now)
	return &pile{pauses: p, ended: ended, waited: afterPause}
}

// read notes a read of the socket. The time in which the gateway did not run is no wait.
func (p *pile) read(from, to time.Time) {
	if began, ended := p.pauses.last(to); ended.After(p.ended) {
		if p.wait(from, began); !p.remains(began) {
			p.began = began
		}
		p.ended, p.waited = ended, 0
	}
	p.wait(from, to)
}

func (p *pile) wait(from, to time.Time) {
	p.waited += max(0, min(to.Sub(from), to.Sub(p.ended)))
}

func (p *pile) remains(t time.Time) bool {
	return p.waited < afterPause && t.Sub(p.ended) < longestPile
}

// arrival is like pauses.arrival, for a request of this socket, and never later.
func (p *pile) arrival(now time.Time) time.Time {
	p.read(now, now) // there may have been a pause since the last
	at := p.pauses.arrival(now)
	if p.remains(now) && p.began.Before(at) {
		return p.began
	}
	return at
}
