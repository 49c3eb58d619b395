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
// later than its time-out, so no receipt counts and the backlog stays for good. So a send that was last answered "unknown"
// is served again only within its client's allowance. Beyond that it is put off: it gets "unknown" at its time-out, and a socket's lone send is not even parsed.
// That answer promises nothing, so nothing here can make one wrong. A send whose outcome has come is served, whichever call got that: see Server.Ended.
//
// A transaction that the pool has goes on without its resends. One that the pool has shed needs them, and so do its sender's later nonces.
// So those that were shed may overdraw the allowance by a second burst, and the others are served only while it is in credit.
// Hence no resend that changes nothing keeps out one that does, and once the pool has room, those that were shed grow fewer with each that is served.
// That overdraft is repaid faster with each second in which the pool turns none away, so an idle pool does not wait for its backlog.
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
	shedAt     time.Time // when the pool last shed a transaction that nobody waited for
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
	// turnedAwayAt is when the pool last shed or refused one of the client's sends, or else when the allowance was made.
	turnedAwayAt time.Time
}

// A putOff is a resend that waits for its time-out.
type putOff struct {
	client string
	hash   common.Hash
	done   func(Result, error) // nil for a socket's lone send, which has the rest, and counts as one of that socket's calls
	socket *socket
	id     string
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

// keyOf is for a send that has had to be parsed.
func (r *resends) keyOf(client string, c *call) uint64 {
	return maphash.Comparable(r.seed, [3]string{client, c.method, c.params.Raw})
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
			now, isTurnedAway := time.Now(), err != nil
			r.mu.Lock()
			r.age(now)
			r.forget(key)
			if failure, ok := errors.AsType[*Error](err); ok && failure.Patience > 0 {
				r.young.sends[key], isTurnedAway = unknownSend{failure.Hash, failure.Patience, failure.Shed}, failure.Shed
			}
			if a := r.young.allowances[client]; a != nil && err == nil {
				a.left += resendsPerReceipt
			} else if a != nil && isTurnedAway {
				a.turnedAwayAt = now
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
	now := time.Now()
	if r.age(now); how == shed {
		r.shedAt = now
	}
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
			a = &allowance{r.burst, now, now}
		}
		r.young.allowances[client] = a
	}
	earned, calmSeconds := now.Sub(a.at).Seconds()*r.perSecond, int(min(now.Sub(a.turnedAwayAt), now.Sub(r.shedAt))/time.Second)
	if a.left < 0 && calmSeconds > 0 {
		a.left = min(a.left+earned*float64(calmSeconds), 0)
	}
	a.left, a.at = min(a.left+earned, r.burst), now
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
	s.putOff(now, send.patience, putOff{client: name, hash: send.hash, socket: k, id: text.id})
	return true
}

// putOffCall is putOffResend for a send that has been parsed, as over HTTP or in a batch.
func (s *Server) putOffCall(client string, key uint64, done func(Result, error)) bool {
	now := time.Now()
	send, isExcess := s.resends.isExcess(client, key, now)
	if !isExcess || !s.resends.room.Take(client, 1) {
		return false
	}
	s.putOff(now, send.patience, putOff{client: client, hash: send.hash, done: done})
	return true
}

func (s *Server) putOff(now time.Time, patience time.Duration, c putOff) {
	r := s.resends
	at := (now.Sub(r.epoch) + min(patience, longestPutOff)).Truncate(putOffEvery) + putOffEvery
	r.mu.Lock()
	defer r.mu.Unlock()
	calls := r.due[at]
	if calls == nil {
		time.AfterFunc(at-now.Sub(r.epoch), func() { s.answerPutOff(at) })
	}
	r.due[at] = append(calls, c)
}

// The transaction's hash stands between these.
const putOffStart, putOffEnd = "outcome unknown (too many resends): transaction ", " may or may not execute: send the same bytes again"

var putOffError = `{"code":` + strconv.Itoa(Unknown) + `,"message":"` + putOffStart + "0x"

func (s *Server) answerPutOff(at time.Duration) {
	s.resends.mu.Lock()
	calls := s.resends.due[at]
	delete(s.resends.due, at)
	s.resends.mu.Unlock()

	s.limited.WithLabelValues("resends").Add(float64(len(calls)))
	var b []byte
	for i := range calls {
		c := &calls[i]
		if s.resends.room.Return(c.client, 1); c.done != nil {
			hash := c.hash.Hex()
			c.done(nil, &Error{Code: Unknown, Message: putOffStart + hash + putOffEnd, Data: hash})
			continue
		}
		b = hex.AppendEncode(append(appendReply(b[:0], c.id, "error"), putOffError...), c.hash[:])
		b = hex.AppendEncode(append(b, putOffEnd+`","data":"0x`...), c.hash[:])
		b = append(b, `"}}`...)
		c.socket.push(b)
		c.socket.calls.end()
	}
}
