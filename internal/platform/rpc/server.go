package rpc

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tinylib/msgp/msgp"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/detector"
)

const (
	handshakeTimeout = 5 * time.Second
	// maxWorking bounds the calls that hold a goroutine.
	maxWorking    = 16384
	maxProofBytes = 256
)

var errOverloaded = Errorf(NotReady, "the node has too many calls open")

type handler func(c *caller, id uint64, body []byte)

// A Server answers calls. Handlers may be added while it runs; until then their
// methods are NotReady. The zero value is ready for use.
type Server struct {
	admission
	// Delay is a simulated time in flight, and must be every caller's too. Set it before Serve.
	Delay time.Duration
	// Terms must be each caller's too. Set them before Serve.
	Terms Terms
	// ShowsProgress has the server tell a caller that a slow frame is arriving, so that the caller keeps the connection.
	// It is for a server that callers can't do without. From any other they had better turn away.
	ShowsProgress atomic.Bool

	handlers    [256]atomic.Pointer[handler]
	reporter    atomic.Pointer[func() detector.Report]
	connections atomic.Int64
	working     atomic.Int64
}

// Connections is how many callers are connected.
func (s *Server) Connections() int { return int(s.connections.Load()) }

// Serve accepts connections until the context ends. The configuration must
// demand a client certificate, whose DNS name is the caller's name and whose organizational unit is its role.
func (s *Server) Serve(ctx context.Context, listener net.Listener, config *tls.Config) {
	// Accept fails before the port is free, and a second Close would not wait for the first. The caller may listen again at once.
	release := sync.OnceFunc(func() { listener.Close() })
	defer release()
	context.AfterFunc(ctx, release)
	for {
		conn, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil { // out of descriptors, most likely
			time.Sleep(10 * time.Millisecond)
			continue
		}
		out := new(outbox)
		in := &arrival{Conn: out.under(conn, s.Delay)}
		go s.serve(ctx, tls.Server(in, config), in, out)
	}
}

func (s *Server) serve(ctx context.Context, conn *tls.Conn, in *arrival, out *outbox) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { conn.NetConn().Close() })
	certificate, ok := handshake(ctx, conn)
	if !ok {
		return
	}
	s.connections.Add(1)
	defer s.connections.Add(-1)
	c := &caller{name: certificate.DNSNames[0], role: cluster.Role(certificate.Subject.OrganizationalUnit[0]), in: in, out: out, hangUp: cancel}
	if c.role == cluster.Operator {
		c.serial, c.hasPass = certificate.SerialNumber.Uint64(), certs.IsPass(certificate)
		ctx = context.WithValue(ctx, serialKey{}, c.serial)
	}
	c.ctx = context.WithValue(ctx, callerKey{}, c)
	c.out.attach(conn)
	_ = c.out.put(noReply, helloTag, ownHello(s.Terms)) // an empty outbox has room
	in.show = func() {
		if s.ShowsProgress.Load() {
			c.reply(noReply, text(""), nil) // as if to a ping
		}
	}
	var greeted bool
	var incompatible error
	_ = readFrames(conn, func(id uint64, method byte, body []byte) { // callers come and go
		in.began.Store(0)
		if !greeted {
			greeted, c.hello = true, parseHello(method, body)
			if incompatible = checkHellos(c.hello, ownHello(s.Terms)); incompatible == nil {
				c.out.reportOn(s)
				return
			}
		}
		if incompatible != nil {
			c.reply(id, nil, incompatible)
		} else if method == pingMethod {
			c.reply(id, text(""), nil)
		} else if method == logMethod && len(body) >= 8 {
			c.log.Store(binary.BigEndian.Uint64(body))
			c.proof.Store(new(bytes.Clone(body[8:min(len(body), maxProofBytes)])))
		} else if h := s.handlers[method].Load(); h != nil {
			if batched[method] {
				c.out.batched.Store(true)
			}
			(*h)(c, id, body)
		} else {
			c.reply(id, nil, Errorf(NotReady, "method %d (%s) %s", method, methodNames[method], notServed))
		}
	})
}

type callerKey struct{}

func callerOf(ctx context.Context) *caller {
	if c, ok := ctx.Value(callerKey{}).(*caller); ok {
		return c
	}
	return new(caller)
}

// CallerName tells a handler the name in its caller's certificate.
func CallerName(ctx context.Context) string { return callerOf(ctx).name }

// CallerRole tells a handler the role in its caller's certificate.
func CallerRole(ctx context.Context) cluster.Role { return callerOf(ctx).role }

// CallerLog tells a handler the log that its caller follows, or 0.
func CallerLog(ctx context.Context) uint64 { return callerOf(ctx).log.Load() }

// DescribeCaller says who a handler's caller is, for a log. Operators differ only in their certificates' serial numbers, and their addresses.
func DescribeCaller(ctx context.Context) string {
	c := callerOf(ctx)
	if c.role != cluster.Operator {
		return c.name
	}
	return fmt.Sprintf("operator %d at %v", c.serial, c.in.RemoteAddr())
}

// CallerProof returns what the caller's Peer.Proof held when it made its latest call. In an inline handler, that is this one.
func CallerProof(ctx context.Context) []byte {
	if proof := callerOf(ctx).proof.Load(); proof != nil {
		return *proof
	}
	return nil
}

type serialKey struct{}

// OperatorSerial tells a handler the serial number of its caller's certificate. It is 0 unless that is an operator's.
func OperatorSerial(ctx context.Context) uint64 {
	serial, _ := ctx.Value(serialKey{}).(uint64)
	return serial
}

// handshake returns the caller's certificate, if that has one name, and one role that its signer may give.
func handshake(ctx context.Context, conn *tls.Conn) (_ *x509.Certificate, ok bool) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	if conn.HandshakeContext(ctx) != nil {
		return nil, false
	}
	chains := conn.ConnectionState().VerifiedChains
	if len(chains) == 0 || len(chains[0][0].Subject.OrganizationalUnit) != 1 || len(chains[0][0].DNSNames) != 1 {
		return nil, false
	}
	if byMachine := len(chains[0]) > 2; byMachine && !certs.MachineMaySign(cluster.Role(chains[0][0].Subject.OrganizationalUnit[0])) {
		return nil, false
	}
	return chains[0][0], true
}

// A caller is the far end of one connection.
type caller struct {
	ctx     context.Context
	name    string
	role    cluster.Role
	serial  uint64 // of an operator's certificate
	hasPass bool   // that certificate is a pass
	hello   hello  // set before its first call
	in      *arrival
	out     *outbox
	hangUp  context.CancelFunc
	log     atomic.Uint64
	proof   atomic.Pointer[[]byte]
}

func (c *caller) reply(id uint64, body msgp.Marshaler, failure error) {
	if errors.Is(failure, context.Canceled) && c.ctx.Err() != nil {
		return // the connection is about to close, which tells the caller that the call may have run
	}
	if failure != nil {
		body = errorText{text(failure.Error())}
	}
	switch err := c.out.put(id, byte(CodeOf(failure)), body); {
	case err != nil && failure != nil:
		c.hangUp()
	case err != nil:
		c.reply(id, nil, err)
	}
}
