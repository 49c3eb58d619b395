// Package jsonrpc is a gateway's front door: JSON-RPC over HTTP and WebSocket,
// within the cluster's limits.
//
// It takes each request apart into calls and runs them all at once, those of a
// batch too. Ordinary calls go to Methods. Sends are most of the traffic, and wait
// without a goroutine. A subscription's events count against its client's limits.
//
// Each client has only a share of every limit: see package share. A call that a limit turns away has not run.
package jsonrpc

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gorilla/websocket"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/tidwall/gjson"
	"golang.org/x/net/netutil"

	"weft.dev/weft/internal/gateway/identity"
	"weft.dev/weft/internal/gateway/jsonrpc/arrival"
	"weft.dev/weft/internal/gateway/share"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/platform/workers"
)

// stall is how long a client may take to send a request or to accept a write.
const stall = 30 * time.Second

// A Send starts a call without waiting for it, and later calls done once, which does not block. It bounds its own wait.
type Send func(ctx context.Context, params []gjson.Result, done func(Result, error))

// A Result appends itself as JSON.
type Result func([]byte) []byte

// An API is what a Server serves.
type API struct {
	Reads     Methods
	Sends     map[string]Send
	Subscribe func(ctx context.Context, params []gjson.Result) (Feed, error)
	// Streamed names the Reads that may use OrStream. Any other that calls one of them for a part of its result gets no stream.
	Streamed []string
	// Patience is how long a client is sure to wait for a reply, or 0 if it waits for ever. It may then give up without
	// a sign, as behind a proxy or on a WebSocket. So no EffectOnDelivery holds once the gateway has kept its client waiting for longer.
	Patience time.Duration
	// Work is charged for the large parts of replies. It may be nil.
	Work *share.Work
	// Pages answers the GET requests that are not WebSocket upgrades. It may be nil.
	Pages http.Handler
	// Keys may be nil, and then every client is known by its address.
	Keys Keys
	// IsTLS says that the listener is a TLS one. Otherwise keys are taken only where identity.MayBeInTheClear.
	IsTLS bool
	// KeysIgnored, if set, ends once Keys ignores no key any more. A WebSocket whose key was ignored is then closed.
	KeysIgnored context.Context
	// NotReady says why GET /readyz is to fail, or returns nothing. It may be nil.
	NotReady func() string
}

// A Server is an http.Handler for an API.
type Server struct {
	api     API
	limits  cluster.Limits
	log     *slog.Logger
	clients *clients

	// starting bounds the requests being taken apart. More wait in their sockets, at no cost.
	starting                      chan struct{}
	batches                       *share.Turns // likewise, for the calls of batches
	medium, large                 *share.Turns // and for requests, by their size. See awaitTurn
	compressing                   *share.Turns
	stall                         time.Duration
	sends, sockets, subscriptions *share.Pool
	connections                   *share.Pool
	reads                         *runningReads
	waitingSends, waitingPosts    *waitList
	backoffs                      *share.Pool
	pauses                        arrival.Pauses
	// Replies have a budget of their own, so that slow readers cannot keep requests out.
	heldBytes, heldReplyBytes *share.Pool
	encoders                  *share.Turns
	socketReserve             *reserve

	http        *http.Server
	openSockets tally
	// These mark the steps of Drain.
	leaving      atomic.Bool
	closing      context.Context
	closeSockets context.CancelFunc
	running      context.Context // of all calls
	abortCalls   func()
	serving      context.Context // of all WebSockets, which outlive their calls so as to answer them
	hangUpAll    context.CancelFunc

	calls   *prometheus.CounterVec
	limited *prometheus.CounterVec

	events, endedFeeds prometheus.Counter
}

// NewServer returns a server that keeps to the limits.
func NewServer(api API, limits cluster.Limits, log *slog.Logger, metrics promauto.Factory) *Server {
	limits = limits.WithDefaults()
	if api.Pages == nil {
		api.Pages = http.NotFoundHandler()
	}
	s := &Server{
		api:            api,
		limits:         limits,
		log:            log,
		clients:        newClients(limits, api.Keys, api.IsTLS),
		starting:       make(chan struct{}, 8*workers.Cores()),
		batches:        share.NewTurns(max(workers.Cores()/2, 2)),
		medium:         share.NewTurns(max(workers.Cores(), 2)),
		large:          share.NewTurns(max(workers.Cores(), 2)),
		compressing:    share.NewTurns(max(workers.Cores()/4, 2)),
		stall:          stall,
		sockets:        share.NewPool(limits.Connections),
		connections:    share.NewPool(limits.Connections),
		sends:          share.NewPool(limits.Sends),
		reads:          newRunningReads(limits.Reads),
		backoffs:       share.NewPool(2 * limits.Sends),
		subscriptions:  share.NewPool(limits.Subscriptions),
		heldBytes:      share.NewPool(limits.HeldBytes),
		encoders:       share.NewTurns(encodersAtOnce),
		heldReplyBytes: share.NewPool(limits.HeldBytes),
		socketReserve:  newReserve(limits.HeldBytes / 2),
		calls: metrics.NewCounterVec(prometheus.CounterOpts{
			Name: "weft_rpc_calls_total", Help: "JSON-RPC calls that ran, by kind: send or read.",
		}, []string{"kind"}),
		limited: metrics.NewCounterVec(prometheus.CounterOpts{
			Name: "weft_rpc_limited_total", Help: "JSON-RPC calls turned away, by the limit that they met.",
		}, []string{"limit"}),
		events: metrics.NewCounter(prometheus.CounterOpts{
			Name: "weft_rpc_events_total", Help: "Events and headers sent to subscribers.",
		}),
		endedFeeds: metrics.NewCounter(prometheus.CounterOpts{
			Name: "weft_rpc_ended_subscriptions_total", Help: "Subscriptions that could not go on, so that their connections were closed.",
		}),
	}
	s.waitingSends = newWaitList(s.roomForSends, func() { s.limited.WithLabelValues("waiting sends").Inc() })
	s.waitingPosts = newWaitList(s.roomForPosts, func() { s.limited.WithLabelValues("waiting connections").Inc() })
	s.closing, s.closeSockets = context.WithCancel(context.Background())
	running, abort := context.WithCancelCause(context.Background())
	s.running, s.abortCalls = running, func() { abort(errStopping) }
	s.serving, s.hangUpAll = context.WithCancel(context.Background())
	s.http = &http.Server{
		Handler:        s,
		BaseContext:    func(net.Listener) context.Context { return s.running },
		IdleTimeout:    2 * time.Minute,
		MaxHeaderBytes: 16 << 10,
		ErrorLog:       slog.NewLogLogger(s.log.Handler(), slog.LevelWarn),
	}
	return s
}

// Serve answers clients until the context ends, which cuts off the calls in flight. To avoid that, call Drain first.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	go s.pauses.Watch(ctx)
	s.http.ReadHeaderTimeout = s.stall
	defer s.abortCalls()
	defer s.hangUpAll()
	defer context.AfterFunc(ctx, func() { s.http.Close() })()
	listener = sharedListener{listener, s}
	if err := s.http.Serve(netutil.LimitListener(listener, s.limits.Connections)); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	<-ctx.Done() // Drain may still be at work
	s.http.Close()
	return nil
}

// ServeHTTP implements http.Handler.
func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	setDeadline(w, time.Now().Add(s.stall))
	// Any web page may call: a gateway holds no keys and trusts no cookie.
	w.Header().Set("Access-Control-Allow-Origin", "*")
	if r.Method == http.MethodOptions {
		w.Header().Set("Access-Control-Allow-Headers", "*, Authorization")
		w.Header().Set("Access-Control-Max-Age", "600")
		return
	}
	if s.leaving.Load() {
		// To close an idle connection instead could cross with the client's next request.
		w.Header().Set("Connection", "close")
	}
	if r.URL.Path == "/readyz" && r.Method != http.MethodPost && s.api.NotReady != nil {
		s.serveHealth(w)
		return
	}
	from, err := s.clients.identify(r)
	if err == nil {
		ctx := share.WithMemory(identity.With(r.Context(), from.name), s.heldReplyBytes, from.name)
		if from.grant != nil {
			ctx = identity.WithGrant(ctx, from.grant)
		}
		r = r.WithContext(context.WithValue(ctx, clientKey{}, from))
	}
	switch {
	case err != nil:
		s.limited.WithLabelValues("key").Inc()
		if errors.Is(err, identity.ErrKeysUnconfirmed) {
			respond(w, http.StatusServiceUnavailable, appendFailure(nil, nullID, passing(err)))
		} else if errors.Is(err, errKeyInTheClear) {
			respond(w, http.StatusForbidden, appendFailure(nil, nullID, Errorf(InvalidRequest, "%v", err)))
		} else { // that too may pass, at a gateway that has yet to hear of a new key
			respond(w, http.StatusUnauthorized, appendFailure(nil, nullID, Errorf(InvalidRequest, "%v", err)))
		}
	case websocket.IsWebSocketUpgrade(r):
		s.serveSocket(w, r, from)
	case r.Method == http.MethodPost:
		s.servePost(w, r, from)
	case r.Method != http.MethodGet && r.Method != http.MethodHead:
		http.Error(w, "JSON-RPC takes POST", http.StatusMethodNotAllowed)
	case !from.Allow():
		respond(w, http.StatusTooManyRequests, appendFailure(nil, nullID, s.exceeded("rate")))
	default:
		s.api.Pages.ServeHTTP(w, r)
	}
}

// serveHealth is for a load balancer that can only check the port which it forwards to. Anybody may ask, so it gives no reason.
func (s *Server) serveHealth(w http.ResponseWriter) {
	if s.api.NotReady() != "" {
		http.Error(w, "not ready", http.StatusServiceUnavailable)
		return
	}
	_, _ = io.WriteString(w, "ok\n") // the client has left
}

func (s *Server) servePost(w http.ResponseWriter, r *http.Request, from *client) {
	name := identity.Of(r.Context())
	request, err := s.hold(name, r.Body)
	if err != nil {
		status := http.StatusBadRequest
		if errors.Is(err, errTooLarge) {
			status = http.StatusRequestEntityTooLarge
		} else if errors.Is(err, errNoRoom) {
			status = http.StatusServiceUnavailable
		}
		w.Header().Set("Connection", "close")
		respond(w, status, appendFailure(nil, nullID, passing(err)))
		return
	}
	setDeadline(w, time.Time{})
	e := s.newExchange(name, from, nil).of(request)
	e.arriveOn(watchedOf(r))
	defer e.held.release()
	if err := e.awaitTurn(r.Context()); err != nil {
		respond(w, http.StatusServiceUnavailable, appendFailure(nil, nullID, passing(err)))
		return
	}
	post := s.waitingPosts.begin(r.Context(), identity.Address(r, s.limits.TrustedProxies), 1) // as connections are shared
	defer s.waitingPosts.end(post)
	e.answer(post.ctx, e.parse(), func(reply []byte) {
		e.endTurn()
		if s.waitingPosts.end(post); hasMadeWay(post.ctx) {
			w.Header().Set("Connection", "close")
		}
		setDeadline(w, time.Now().Add(s.stall))
		if !e.effects.any() {
			e.respond(w, r, reply)
			return
		}
		// Afterwards the client may hang up because it has the reply.
		e.effects.settle(respondIf(w, e.declineStreams(reply), func() bool {
			setDeadline(w, time.Time{}) // that wait has its own
			defer func() { setDeadline(w, time.Now().Add(s.stall)) }()
			return e.mayFinish(r.Context())
		}))
	})
}

// respondIf writes a reply's last byte only if mayFinish agrees once all others have left, and reports whether that has left too.
// The server closes a connection whose reply is cut short.
func respondIf(w http.ResponseWriter, body []byte, mayFinish func() bool) (written bool) {
	send := func(part []byte) bool {
		_, err := w.Write(part)
		return err == nil && http.NewResponseController(w).Flush() == nil
	}
	writeHeader(w, http.StatusOK, len(body))
	last := len(body) - 1
	return send(body[:last]) && mayFinish() && send(body[last:])
}

// setDeadline fails only on a connection that is gone, and then so does all else.
func setDeadline(w http.ResponseWriter, t time.Time) {
	control := http.NewResponseController(w)
	_, _ = control.SetReadDeadline(t), control.SetWriteDeadline(t)
}

func respond(w http.ResponseWriter, status int, body []byte) {
	writeHeader(w, status, len(body))
	_, _ = w.Write(body) // the client has left
}

func writeHeader(w http.ResponseWriter, status, bodyBytes int) {
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Content-Length", strconv.Itoa(bodyBytes))
	w.WriteHeader(status)
}

var (
	errTooLarge = &Error{Code: LimitExceeded, Message: "the request is larger than this gateway accepts"}
	errNoRoom   = &Error{Code: LimitExceeded, Message: "this gateway has no room for the request: try again"}
)

// hold reads a request, which counts against its client's share of HeldBytes from its first byte: see holding.
func (s *Server) hold(client string, body io.Reader) (request []byte, err error) {
	for err == nil {
		if len(request) == cap(request) {
			size := min(max(2*cap(request), leastRequestBytes), s.limits.RequestBytes+1)
			if !s.heldBytes.Take(client, size-cap(request)) {
				s.limited.WithLabelValues("memory").Inc()
				err = errNoRoom
				break
			}
			request = grow(request, size)
		}
		var n int
		n, err = body.Read(request[len(request):cap(request)])
		if request = request[:len(request)+n]; len(request) > s.limits.RequestBytes {
			s.limited.WithLabelValues("request size").Inc()
			err = errTooLarge
		}
	}
	if err == io.EOF {
		if weight := s.batchWeight(request); weight == 0 || s.heldBytes.Take(client, weight) {
			return request, nil
		}
		s.limited.WithLabelValues("memory").Inc()
		err = errNoRoom
	}
	s.heldBytes.Return(client, cap(request))
	return nil, err
}

// Most requests fit in leastRequestBytes, and share those buffers.
const leastRequestBytes = 1 << 10

var requests = sync.Pool{New: func() any { return new([leastRequestBytes]byte) }}

func grow(request []byte, size int) []byte {
	if size == leastRequestBytes {
		return requests.Get().(*[leastRequestBytes]byte)[:0]
	}
	defer recycle(request)
	return append(make([]byte, 0, size), request...)
}

func recycle(request []byte) {
	if cap(request) == leastRequestBytes {
		requests.Put((*[leastRequestBytes]byte)(request[:leastRequestBytes]))
	}
}

// weightOf returns what hold has taken for a request.
func (s *Server) weightOf(request []byte) int { return cap(request) + s.batchWeight(request) }

// exceeded counts a call that a limit turns away, and words its error.
func (s *Server) exceeded(limit string) error {
	s.limited.WithLabelValues(limit).Inc()
	return Errorf(LimitExceeded, "%s limit exceeded: the call did not run", limit)
}
