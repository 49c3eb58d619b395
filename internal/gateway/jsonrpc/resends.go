package jsonrpc

import (
	"bytes"
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"hash/maphash"
	"strconv"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/tidwall/gjson"

	"weft.dev/weft/internal/gateway/share"
	"weft.dev/weft/internal/model/entry"
)

const (
	// A client may have resendBurst resends served at once. It earns resendsPerSecond more, and resendsPerReceipt for each of its receipts.
	resendBurst       = 10_000
	resendsPerSecond  = 2_000
	resendsPerReceipt = 1
	// One that is put off is answered when its time-out is over, or after longestPutOff, to within putOffEvery.
	longestPutOff = 5 * time.Second
	putOffEvery   = 10 * time.Millisecond
	// A send that has not come again for resendLife, or up to twice that, is forgotten.
	resendLife = 2 * longestPutOff
	longestID  = 40
)

// resends keeps a backlog from feeding an overload.
//
// Clients with a fixed time-out call at a rate that goes with their backlog. If the gateway can't read as fast, each answer is
// later than its time-out, so no receipt counts and the backlog stays for good. So a socket's send that was last answered "unknown"
// is served again only within its client's allowance. Beyond that it is put off: it is not even parsed, and gets "unknown" at its time-out.
// That answer promises nothing, so nothing here can make one wrong. A send whose outcome has come is served, whichever call got that: see Server.Ended.
//
// A transaction that the pool has goes on without its resends. One that the pool has shed needs them, and so do its sender's later nonces.
// So those that were shed may overdraw the allowance by a second burst, and the others are served only while it is in credit.
// Hence no resend that changes nothing keeps out one that does, and once the pool has room, those that were shed grow fewer with each that is served.
type resends struct {
	room             *share.Pool // for those that are put off, so that they keep out no new send
	seed             maphash.Seed
	most             int     // of each generation
	burst, perSecond float64 // see resendBurst

	mu         sync.Mutex
	young, old resendGeneration
	began      time.Time                  // young did
	due        map[time.Duration][]putOff // by time since epoch, each with a timer
	epoch      time.Time
}

type resendGeneration struct {
	sends      map[uint64]unknownSend // by sendText.key
	allowances map[string]*allowance
	ended      map[common.Hash]ending
}

// An ending is how a transaction left the pool.
type ending uint8

const (
	withOutcome ending = iota + 1
	withRefusal        // or with any other error that is not for want of room
	shed
)

type unknownSend struct {
	hash     common.Hash
	patience time.Duration
	isShed   bool // the pool does not have it
}

type allowance struct {
	left float64
	at   time.Time
}

// A putOff counts as one of its socket's calls.
type putOff struct {
	socket *socket
	client string
	id     string
	hash   common.Hash
}

func newResends(most int) *resends {
	return &resends{seed: maphash.MakeSeed(), room: share.NewPool(2 * most), most: most, burst: resendBurst, perSecond: resendsPerSecond, due: map[time.Duration][]putOff{}, epoch: time.Now()}
}

// A sendText is a request as it is recognised without parsing it.
type sendText struct {
	key uint64 // of its client and all its text but the id. 0 if it has no plain id
	id  string
}

// textOf cuts out what follows the first "id". A key is remembered only once a parser has agreed that this
// is the id of a send. So another request with that key differs in a number or a plain string, and is that send too.
func (r *resends) textOf(client string, request []byte) sendText {
	before, rest, _ := bytes.Cut(request, []byte(`"id":`))
	rest = bytes.TrimLeft(rest, " ")
	n := plainID(rest[:min(len(rest), longestID)])
	if n == 0 || len(request) > largeRequestBytes || bytes.Count(before, []byte("{")) != 1 {
		return sendText{}
	}
	key := entry.Mix(entry.Mix(maphash.String(r.seed, client), maphash.Bytes(r.seed, before)), maphash.Bytes(r.seed, rest[n:]))
	return sendText{key | 1, string(rest[:n])}
}

// plainID returns the length of the whole number, or the string without escapes, that begins a text, or 0.
func plainID(text []byte) int {
	for i, c := range text {
		switch quoted := text[0] == '"'; {
		case quoted && i > 0 && c == '"':
			return i + 1
		case quoted && (c < ' ' || c > '~' || c == '\\'):
			return 0
		case !quoted && (c < '0' || c > '9' || i > 0 && text[0] == '0'):
			return i
		}
	}
	return 0
}

// watched returns a send that takes note of how it ends.
func (r *resends) watched(send Send, client string, key uint64) Send {
	return func(ctx context.Context, params []gjson.Result, done func(Result, error)) {
		send(ctx, params, func(result Result, err error) {
			r.mu.Lock()
			r.age(time.Now())
			r.forget(key)
			if failure, ok := errors.AsType[*Error](err); ok && failure.Patience > 0 {
				r.young.sends[key] = unknownSend{failure.Hash, failure.Patience, failure.Shed}
			} else if a := r.young.allowances[client]; a != nil && err == nil {
				a.left += resendsPerReceipt
			}
			r.mu.Unlock()
			done(result, err)
		})
	}
}

// Ended says that a transaction has its outcome, which some call may have missed. Its resends are then served. It does not block.
func (s *Server) Ended(hash common.Hash) { s.resends.end(hash) }

// Dropped says that the pool has let go of a transaction without an outcome, which some call may have missed. If that was for want
// of room, its resends go before those of transactions that the pool has. Otherwise the next is served. It does not block.
func (s *Server) Dropped(hash common.Hash, isShed bool) {
	if isShed {
		s.resends.note(hash, shed)
	} else {
		s.resends.note(hash, withRefusal)
	}
}

func (r *resends) end(hash common.Hash) { r.note(hash, withOutcome) }

func (r *resends) note(hash common.Hash, how ending) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.age(time.Now())
	if r.endingOf(hash) != withOutcome {
		r.young.ended[hash] = how
	}
}

func (r *resends) endingOf(hash common.Hash) ending {
	return cmp.Or(r.young.ended[hash], r.old.ended[hash])
}

func (r *resends) forget(key uint64) {
	delete(r.young.sends, key)
	delete(r.old.sends, key)
}

func (r *resends) age(now time.Time) {
	if now.Sub(r.began) >= resendLife || max(len(r.young.sends)+len(r.young.allowances), len(r.young.ended)) >= r.most {
		if r.old = r.young; now.Sub(r.began) >= 2*resendLife {
			r.old = resendGeneration{}
		}
		r.young, r.began = resendGeneration{map[uint64]unknownSend{}, map[string]*allowance{}, map[common.Hash]ending{}}, now
	}
}

// isExcess reports whether a request is a resend beyond its client's allowance.
func (r *resends) isExcess(client string, key uint64, now time.Time) (unknownSend, bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.age(now)
	send, ok := r.young.sends[key]
	if !ok {
		if send, ok = r.old.sends[key]; !ok {
			return send, false
		}
		r.young.sends[key] = send
	}
	how := r.endingOf(send.hash)
	if how == withRefusal || how == shed { // that holds only until a resend takes it to the pool again
		delete(r.young.ended, send.hash)
		delete(r.old.ended, send.hash)
	}
	switch how {
	case withOutcome, withRefusal:
		r.forget(key)
		return send, false
	case shed:
		send.isShed = true
		r.young.sends[key] = send
	}
	a := r.young.allowances[client]
	if a == nil {
		if a = r.old.allowances[client]; a == nil {
			a = &allowance{r.burst, now}
		}
		r.young.allowances[client] = a
	}
	a.left, a.at = min(a.left+now.Sub(a.at).Seconds()*r.perSecond, r.burst), now
	available := a.left
	if send.isShed {
		available += r.burst
	}
	if available < 1 {
		return send, true
	}
	a.left--
	return send, false
}

// putOffResend reports whether it has taken on a socket's request. One that is over a limit is left to get that error as usual.
func (s *Server) putOffResend(k *socket, name string, from *client, text sendText) bool {
	r, now := s.resends, time.Now()
	send, isExcess := r.isExcess(name, text.key, now)
	if !isExcess || !r.room.Take(name, 1) {
		return false
	}
	if !from.Allow() || !k.calls.begin() {
		r.room.Return(name, 1)
		return false
	}
	at := (now.Sub(r.epoch) + min(send.patience, longestPutOff)).Truncate(putOffEvery) + putOffEvery
	r.mu.Lock()
	defer r.mu.Unlock()
	calls := r.due[at]
	if calls == nil {
		time.AfterFunc(at-now.Sub(r.epoch), func() { s.answerPutOff(at) })
	}
	r.due[at] = append(calls, putOff{k, name, text.id, send.hash})
	return true
}

var putOffError = `{"code":` + strconv.Itoa(Unknown) + `,"message":"outcome unknown (too many resends): transaction 0x`

func (s *Server) answerPutOff(at time.Duration) {
	s.resends.mu.Lock()
	calls := s.resends.due[at]
	delete(s.resends.due, at)
	s.resends.mu.Unlock()

	s.limited.WithLabelValues("resends").Add(float64(len(calls)))
	var b []byte
	for i := range calls {
		c := &calls[i]
		b = hex.AppendEncode(append(appendReply(b[:0], c.id, "error"), putOffError...), c.hash[:])
		b = hex.AppendEncode(append(b, ` may or may not execute: send the same bytes again","data":"0x`...), c.hash[:])
		b = append(b, `"}}`...)
		s.resends.room.Return(c.client, 1)
		c.socket.push(b)
		c.socket.calls.end()
	}
}
