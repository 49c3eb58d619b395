package main

import (
	"context"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"strings"
	"sync"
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
func (r *recorder) watch(address common.Address) {
	c := &call{Gateway: rand.N(len(r.urls)), Socket: true, Method: subscribe}
	c.Params = []json.RawMessage{[]byte(`"logs"`), must(json.Marshal(struct {
		Address common.Address `json:"address"`
	}{address}))}
	ctx, cancel := context.WithTimeout(context.Background(), listenFor)
	defer cancel()
	defer func() { <-ctx.Done() }()
	conn, err := r.dial(ctx, c.Gateway)
	if err != nil {
		return
	}
	context.AfterFunc(ctx, func() { conn.Close() })
	var granted reply
	if conn.WriteMessage(websocket.TextMessage, c.request(1)) != nil || conn.ReadJSON(&granted) != nil || granted.Result == nil {
		return
	}
	c.Began = r.now()
	events := []json.RawMessage{}
	for {
		var news struct {
			Params struct{ Result json.RawMessage }
		}
		if conn.ReadJSON(&news) != nil {
			break
		}
		events = append(events, news.Params.Result)
	}
	c.Ended, c.Result = r.now(), must(json.Marshal(events))
	r.write(c)
}
