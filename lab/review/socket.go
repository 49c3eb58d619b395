package review

import (
	"context"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/gorilla/websocket"
)

const (
	socketsPerGateway = 4
	subscribe         = "eth_subscribe"
	listenFor         = 3 * time.Second
)

func (r *recorder) dial(ctx context.Context, gateway int) (*websocket.Conn, error) {
	conn, _, err := websocket.DefaultDialer.DialContext(ctx, "ws"+strings.TrimPrefix(r.urls[gateway], "http"), nil)
	return conn, err
}

// A line is a WebSocket that many calls share. It is dialled again when it has broken, but no call is repeated.
type line struct {
	turn chan struct{} // at dialling and writing
	open *socket
}

type socket struct {
	conn    *websocket.Conn
	broken  chan struct{}
	lastID  uint64
	waiting sync.Map // id to chan reply
}

func (r *recorder) overSocket(ctx context.Context, c *call) (reply, error) {
	l := &r.lines[c.Gateway*socketsPerGateway+rand.N(socketsPerGateway)]
	select {
	case l.turn <- struct{}{}:
	case <-ctx.Done():
		return reply{}, ctx.Err()
	}
	if l.open == nil || l.open.isBroken() {
		conn, err := r.dial(ctx, c.Gateway)
		if err != nil {
			<-l.turn
			return reply{}, err
		}
		l.open = &socket{conn: conn, broken: make(chan struct{})}
		go l.open.listen()
	}
	s, answer := l.open, make(chan reply, 1)
	s.lastID++
	s.waiting.Store(s.lastID, answer)
	defer s.waiting.Delete(s.lastID)
	s.conn.SetWriteDeadline(time.Now().Add(sendWait))
	if s.conn.WriteMessage(websocket.TextMessage, c.request(s.lastID)) != nil {
		s.conn.Close()
	}
	<-l.turn
	select {
	case a := <-answer:
		return a, nil
	case <-s.broken:
		return reply{}, errors.New("the socket broke")
	case <-ctx.Done():
		return reply{}, ctx.Err()
	}
}

func (s *socket) listen() {
	defer close(s.broken)
	defer s.conn.Close()
	for {
		var a reply
		if s.conn.ReadJSON(&a) != nil {
			return
		}
		if answer, ok := s.waiting.LoadAndDelete(a.ID); ok {
			answer.(chan reply) <- a
		}
	}
}

func (s *socket) isBroken() bool {
	select {
	case <-s.broken:
		return true
	default:
		return false
	}
}

// watch records a short subscription to a contract's logs as one call, which begins when it was granted.
// Unless its socket breaks, it stays open until it has told of a log that a receipt has shown meanwhile.
// It returns nil if the subscription was not granted.
func (c *client) watch(address common.Address) *call {
	sub := &call{Gateway: rand.N(len(c.urls)), Socket: true, Method: subscribe}
	sub.Params = []json.RawMessage{[]byte(`"logs"`), must(json.Marshal(struct {
		Address common.Address `json:"address"`
	}{address}))}
	ctx, cancel := context.WithTimeout(context.Background(), listenFor)
	defer cancel()
	conn, err := c.dial(ctx, sub.Gateway)
	if err != nil {
		return nil
	}
	defer conn.Close()
	var granted reply
	conn.SetReadDeadline(c.deadline)
	if conn.WriteMessage(websocket.TextMessage, sub.request(1)) != nil || conn.ReadJSON(&granted) != nil || granted.Result == nil {
		return nil
	}
	sub.Began = c.now()
	var told atomic.Uint64
	events, ended := []json.RawMessage{}, make(chan error, 1)
	go func() {
		for {
			var news struct {
				Params struct{ Result json.RawMessage }
			}
			if err := conn.ReadJSON(&news); err != nil {
				ended <- err
				return
			}
			if news.Params.Result != nil {
				events = append(events, news.Params.Result)
				told.Store(uint64(decode[event](news.Params.Result).Position))
			}
		}
	}()
	time.Sleep(listenFor)
	c.mu.Lock()
	if last := c.lastLogs[address]; last.at > sub.Began {
		sub.Owed = last.position
	}
	c.mu.Unlock()
	for ; told.Load() < sub.Owed && len(ended) == 0; time.Sleep(200 * time.Millisecond) {
		conn.WriteMessage(websocket.TextMessage, (&call{Method: "eth_chainId"}).request(2)) // only writing shows that a machine lost power
	}
	conn.Close()
	if timeout, ok := errors.AsType[net.Error](<-ended); told.Load() < sub.Owed && (!ok || !timeout.Timeout()) {
		sub.Owed = 0
	}
	sub.Ended, sub.Result = c.now(), must(json.Marshal(events))
	c.write(sub)
	return sub
}
