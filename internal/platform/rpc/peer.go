package rpc

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tinylib/msgp/msgp"

	"weft.dev/weft/internal/platform/sockets"
	"weft.dev/weft/internal/platform/wait"
	"weft.dev/weft/internal/platform/workers"
)

const (
	dialTimeout = 2 * time.Second
	redialAfter = 50 * time.Millisecond
	// A connection with open calls is pinged when quiet for one interval and
	// dropped after several: TCP alone takes minutes to get over a partition.
	pingInterval   = time.Second
	quietIntervals = 3
	// askingInterval is how often Notify asks for a reply.
	askingInterval = 10 * time.Millisecond
	// An unused connection is closed, so that their number follows the traffic.
	idleIntervals = 60
	maxOpenCalls  = 1 << 18
)

// A Peer is another node. It connects when first called, and again after a failure.
type Peer struct {
	Name string
	Log  *atomic.Uint64 // the caller's, if it has one: see Server.Log. Set it before the first call
	// Proof, if set before the first call, is shown with each: see CallerProof. It needs Log.
	Proof *atomic.Pointer[[]byte]
	// Delay is a simulated time in flight, and must be the server's too. Set it before the first call.
	Delay time.Duration
	// Observer may be set before the first call.
	Observer Observer
	// Sockets is sockets.TCP, unless it is set before the first call.
	Sockets sockets.Network

	addr  string
	tls   *tls.Config
	hello hello
	dial  func(context.Context) (net.Conn, error) // if not that of Sockets

	rejectedAt    atomic.Int64 // on the clock of uptime
	nextAsking    atomic.Int64 // likewise. See Notify
	receivedBytes atomic.Int64

	mu       sync.Mutex
	link     *link
	failedAt time.Time
	failure  error
	closed   bool
}

// A link is one connection and its open calls. The peer's mutex guards it.
type link struct {
	out    *outbox
	nextID uint64
	log    uint64  // as last told to the peer
	proof  *[]byte // likewise
	open   map[uint64]func([]byte, error)
	cancel context.CancelFunc
	heard  atomic.Bool
}

// NewPeer returns the node at addr. Its certificate must be for the name.
func NewPeer(name, addr string, config *tls.Config) *Peer {
	return &Peer{Name: name, Sockets: sockets.TCP, addr: addr, tls: config, hello: ownHello(Terms{})}
}

// SetTerms says what the peer's terms must be. Call it before the first call.
func (p *Peer) SetTerms(terms Terms) { p.hello.terms = terms }

// Apart returns the same node with a connection of its own, for bulk that must
// not hold up other calls. The caller closes it.
func (p *Peer) Apart() *Peer {
	return &Peer{Name: p.Name, Log: p.Log, Proof: p.Proof, Delay: p.Delay, Sockets: p.Sockets, addr: p.addr, tls: p.tls, hello: p.hello}
}

// Over is Apart, with connections that dial makes.
func (p *Peer) Over(dial func(context.Context) (net.Conn, error)) *Peer {
	apart := p.Apart()
	apart.dial = dial
	return apart
}

// Close fails all calls, open and future.
func (p *Peer) Close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.closed, p.failure = true, net.ErrClosed
	if p.link != nil {
		p.link.cancel()
	}
}

var started = time.Now().Add(-time.Hour)

func uptime() time.Duration { return time.Since(started) }

// ReceivedBytes counts all that has come from the peer, even of a reply that is not whole yet.
func (p *Peer) ReceivedBytes() int64 { return p.receivedBytes.Load() }

// Ping calls done when the peer has answered a call that costs it nothing.
func (p *Peer) Ping(done func(error)) {
	p.call(pingMethod, text(""), func(_ []byte, err error) { done(err) })
}

// BeforeWrite has f called on another goroutine, at the last moment at which its calls leave as soon as one that is made now.
// That is within about a millisecond, whatever becomes of the connection. f must not block.
func (p *Peer) BeforeWrite(f func()) {
	p.mu.Lock()
	l := p.link
	p.mu.Unlock()
	if l == nil || !l.out.callBeforeWrite(f) {
		workers.Go(f)
	}
}

func (p *Peer) call(method byte, request msgp.Marshaler, done func([]byte, error)) {
	if err := p.send(method, request, done); err == errTooLarge {
		done(nil, Errorf(Invalid, "%s: %v", methodNames[method], err))
	} else if err != nil {
		done(nil, p.unanswered(err))
	}
}

// unanswered is the error of a call that its connection failed.
func (p *Peer) unanswered(why error) error {
	if code := CodeOf(why); code == Incompatible || code == OtherTerms {
		return Errorf(code, "%s: %v", p.Name, why)
	}
	return Errorf(Unreachable, "%s: %v", p.Name, why)
}

func (p *Peer) send(method byte, request msgp.Marshaler, done func([]byte, error)) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.closed || p.link == nil && time.Since(p.failedAt) < redialAfter {
		return p.failure
	}
	if p.link == nil {
		ctx, cancel := context.WithCancel(context.Background())
		p.link = &link{out: new(outbox), open: map[uint64]func([]byte, error){}, cancel: cancel}
		_ = p.link.out.put(noReply, helloTag, p.hello) // an empty outbox has room
		if p.Observer != nil {
			p.Observer.Dialing()
		}
		go p.run(ctx, p.link)
	}
	calls[method].Add(1)
	l := p.link
	if batched[method] {
		l.out.batched.Store(true)
	}
	if err := p.tellLog(l); err != nil {
		return err
	}
	if done == nil {
		return l.out.put(noReply, method, request)
	}
	if len(l.open) >= maxOpenCalls {
		return errors.New("too many open calls")
	}
	l.nextID++
	if err := l.out.put(l.nextID, method, request); err != nil {
		return err
	}
	l.open[l.nextID] = done
	return nil
}

// tellLog sends the log's name and the caller's proof ahead of a call, if either has changed.
func (p *Peer) tellLog(l *link) error {
	if p.Log == nil {
		return nil
	}
	log, proof := p.Log.Load(), l.proof
	if p.Proof != nil {
		proof = p.Proof.Load()
	}
	if log == l.log && proof == l.proof {
		return nil
	}
	body := binary.BigEndian.AppendUint64(nil, log)
	if proof != nil {
		body = append(body, *proof...)
	}
	err := l.out.put(noReply, logMethod, text(body))
	if err == nil {
		l.log, l.proof = log, proof
	}
	return err
}

// run owns a link from its dial to the failure of its last open call.
func (p *Peer) run(ctx context.Context, l *link) {
	err := p.converse(ctx, l)
	l.cancel()
	p.mu.Lock()
	if p.link == l {
		p.link, p.failedAt, p.failure = nil, time.Now(), err
	}
	open := l.open
	l.open = nil
	p.mu.Unlock()
	err = p.unanswered(err)
	for _, done := range open {
		done(nil, err)
	}
}

func (p *Peer) connect(ctx context.Context, l *link) (*tls.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	dial := p.dial
	if dial == nil {
		dial = func(ctx context.Context) (net.Conn, error) { return p.Sockets.Dial(ctx, p.addr) }
	}
	raw, err := dial(ctx)
	if err != nil {
		return nil, err
	}
	raw = noting{l.out.under(raw, p.Delay), &l.heard, &p.receivedBytes}
	config := p.tls.Clone() // only now: a node knows a thousand peers, and calls few
	config.ServerName = p.Name
	conn := tls.Client(raw, config)
	if err := conn.HandshakeContext(ctx); err != nil {
		raw.Close()
		return nil, err
	}
	return conn, nil
}

// Refuses reports whether a new connection is refused, so that no process of the peer's is running. Silence proves nothing.
func (p *Peer) Refuses(ctx context.Context) bool { return p.Sockets.Refuses(ctx, p.addr) }

func (p *Peer) converse(ctx context.Context, l *link) error {
	conn, err := p.connect(ctx, l)
	if err != nil {
		return err
	}
	// Closing the TLS layer would first try to write to a peer that may be frozen.
	context.AfterFunc(ctx, func() { conn.NetConn().Close() })
	l.out.attach(conn)
	go p.watch(ctx, l)
	var greeted bool
	var incompatible error
	err = readFrames(conn, func(id uint64, tag byte, body []byte) {
		if incompatible != nil {
			return
		}
		if !greeted {
			if greeted, incompatible = true, checkHellos(p.hello, parseHello(tag, body)); incompatible != nil {
				l.cancel()
			}
			return
		}
		if tag == reportTag {
			if p.Observer != nil {
				p.Observer.Heard(parseReport(id, body))
			}
			return
		}
		p.mu.Lock()
		done := l.open[id]
		delete(l.open, id)
		p.mu.Unlock()
		switch {
		case done == nil && tag != 0:
			p.noteRejection(&Error{Code(tag), string(body)})
		case done == nil: // a ping's answer
		case tag == 0:
			done(body, nil)
		default:
			done(nil, &Error{Code(tag), string(body)})
		}
	})
	if refusal, ok := incompatible.(*Error); ok && refusal.Code == OtherTerms { // callers do without the peer, so nothing else would show it
		p.logRejection(refusal)
	}
	return cmp.Or(incompatible, err)
}

// noteRejection reports the failure of a call that nobody waits for, if it would fail again.
func (p *Peer) noteRejection(err *Error) {
	if err.Code == NotReady {
		return
	}
	Rejections.Add(1)
	p.logRejection(err)
}

func (p *Peer) logRejection(err *Error) {
	if now := int64(uptime()); now-p.rejectedAt.Load() > int64(time.Second) {
		p.rejectedAt.Store(now)
		slog.Error("a peer rejects this node's messages", "peer", p.Name, "err", err)
	}
}

// Rejections counts this process's calls without a reply that their receivers would not take.
var Rejections atomic.Uint64

// watch ends a link that has gone quiet or is no longer used.
func (p *Peer) watch(ctx context.Context, l *link) {
	defer l.cancel()
	quiet, idle := 0, 0
	for range wait.Every(ctx, pingInterval) {
		p.mu.Lock()
		switch {
		case l.heard.Swap(false):
			quiet, idle = 0, 0
		case len(l.open) > 0:
			quiet++
			_ = l.out.put(0, pingMethod, text("")) // a full outbox is silence too
		default:
			if idle++; idle >= idleIntervals && p.link == l {
				p.link, quiet = nil, quietIntervals
			}
		}
		if p.mu.Unlock(); quiet >= quietIntervals {
			return
		}
	}
}

// noting records that bytes arrived, even if they are only part of a long frame, or of a record of TLS.
type noting struct {
	net.Conn
	heard *atomic.Bool
	bytes *atomic.Int64
}

func (n noting) Read(b []byte) (int, error) {
	size, err := n.Conn.Read(b)
	n.heard.Store(true)
	n.bytes.Add(int64(size))
	return size, err
}
