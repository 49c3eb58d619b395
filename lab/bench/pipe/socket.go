package pipe

import (
	"bufio"
	"bytes"
	"context"
	"net"
	"sync"
	"time"

	"github.com/gorilla/websocket"

	"weft.dev/weft/internal/platform/sockets"
	"weft.dev/weft/internal/platform/wait"
)

const (
	maxUnsent   = 1 << 16 // requests that wait for one socket
	maxGathered = 16      // past this many waiting, the next socket has its turn
	maxSilent   = 20 * time.Second
	pingEvery   = time.Second
	redialIn    = 100 * time.Millisecond
)

var errNoUpgrade = websocket.ErrBadHandshake

// socket is a WebSocket that reconnects.
type socket struct {
	network sockets.Network
	url     string
	wake    chan struct{} // signalled when unsent grows

	mu      sync.Mutex
	unsent  []request
	pending map[uint64]Done // nil while disconnected
	lastID  uint64
}

type request struct {
	id     uint64
	method string
	params []byte
}

func dialSocket(ctx context.Context, network sockets.Network, url string) (*socket, error) {
	s := &socket{network: network, url: url, wake: make(chan struct{}, 1)}
	c, err := s.connect(ctx)
	if err != nil {
		return nil, err
	}
	go func() {
		s.serve(ctx, c)
		for wait.For(ctx, redialIn) {
			if c, err := s.connect(ctx); err == nil {
				s.serve(ctx, c)
			}
		}
	}()
	return s, nil
}

func (s *socket) gathering() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.unsent) > 0 && len(s.unsent) < maxGathered
}

func (s *socket) isUp() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.pending != nil
}

func (s *socket) start(method string, params []byte, done Done) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.pending == nil || len(s.unsent) == maxUnsent {
		return false
	}
	s.lastID++
	s.unsent, s.pending[s.lastID] = append(s.unsent, request{s.lastID, method, params}), done
	select {
	case s.wake <- struct{}{}:
	default:
	}
	return true
}

// connection is one life of a socket.
type connection struct {
	*websocket.Conn
	cork *cork
}

func (s *socket) connect(ctx context.Context) (*connection, error) {
	c := new(connection)
	dialer := websocket.Dialer{
		HandshakeTimeout: 5 * time.Second,
		ReadBufferSize:   256 << 10,
		NetDialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
			conn, err := s.network.Dial(ctx, address)
			if err != nil {
				return nil, err
			}
			c.cork = &cork{Conn: conn, buffer: bufio.NewWriterSize(conn, 64<<10)}
			return c.cork, nil
		},
	}
	var err error
	if c.Conn, _, err = dialer.DialContext(ctx, s.url, nil); err != nil {
		return nil, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.pending = map[uint64]Done{}
	return c, nil
}

// serve returns once the connection has broken and its calls have failed.
func (s *socket) serve(ctx context.Context, c *connection) {
	ctx, cancel := context.WithCancel(ctx)
	context.AfterFunc(ctx, func() { c.cork.Close() })
	var writer sync.WaitGroup
	writer.Go(func() {
		defer cancel()
		s.write(ctx, c)
	})
	s.read(c)
	cancel()
	writer.Wait()

	s.mu.Lock()
	pending := s.pending
	s.unsent, s.pending = nil, nil
	s.mu.Unlock()
	for _, done := range pending {
		done(nil, ErrBroken)
	}
}

func (s *socket) write(ctx context.Context, c *connection) {
	pings := time.NewTicker(pingEvery)
	defer pings.Stop()
	var text []byte
	var batch []request
	for err := error(nil); err == nil; {
		select {
		case <-ctx.Done():
			return
		case <-pings.C:
			err = c.WriteMessage(websocket.PingMessage, nil)
		case <-s.wake:
			s.mu.Lock()
			batch, s.unsent = s.unsent, batch[:0]
			s.mu.Unlock()
			for i := 0; i < len(batch) && err == nil; i++ {
				c.cork.hold(i+1 < len(batch))
				text = appendRequest(text[:0], batch[i].id, batch[i].method, batch[i].params)
				err = c.WriteMessage(websocket.TextMessage, text)
			}
		}
	}
}

func (s *socket) read(c *connection) {
	alive := func(string) error { return c.SetReadDeadline(time.Now().Add(maxSilent)) }
	c.SetPongHandler(alive)
	var text bytes.Buffer
	for alive("") == nil {
		_, message, err := c.NextReader()
		if err != nil {
			return
		}
		text.Reset()
		if _, err := text.ReadFrom(message); err != nil {
			return
		}
		id, result, err := parseReply(text.Bytes())
		s.mu.Lock()
		done := s.pending[id]
		delete(s.pending, id)
		s.mu.Unlock()
		if done != nil {
			done(result, err)
		}
	}
}

// cork holds writes back while more are about to follow.
type cork struct {
	net.Conn
	mu      sync.Mutex
	buffer  *bufio.Writer
	holding bool
}

func (c *cork) hold(holding bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.holding = holding
}

func (c *cork) Write(b []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	n, err := c.buffer.Write(b)
	if err == nil && !c.holding {
		err = c.buffer.Flush()
	}
	return n, err
}
