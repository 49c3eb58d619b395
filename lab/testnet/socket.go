package testnet

import (
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/gorilla/websocket"
	"github.com/tidwall/gjson"
)

// A Socket is a client's WebSocket, with any number of calls in flight.
type Socket struct {
	Ended chan struct{} // is closed after the connection has ended

	t       *testing.T // nil outside tests
	conn    *websocket.Conn
	writing sync.Mutex

	mu     sync.Mutex
	lastID int
	open   map[int]func(json.RawMessage, error) // nil once the connection has ended
}

// A CallError is a gateway's answer that is an error.
type CallError struct {
	Code    int             `json:"code"`
	Message string          `json:"message"`
	Data    json.RawMessage `json:"data,omitempty"`
}

func (e *CallError) Error() string  { return fmt.Sprintf("error %d: %s", e.Code, e.Message) }
func (e *CallError) ErrorCode() int { return e.Code }

// NewSocket takes over a connection. Unless onItem is nil, it gets the notifications of subscriptions.
func NewSocket(conn *websocket.Conn, onItem func(json.RawMessage)) *Socket {
	s := &Socket{Ended: make(chan struct{}), conn: conn, open: map[int]func(json.RawMessage, error){}}
	go s.read(onItem)
	return s
}

// Socket connects to a gateway as the client with the address 127.0.0.host.
func (n *Net) Socket(gateway int, host byte) *Socket {
	n.T.Helper()
	s := NewSocket(n.ClientAt(gateway, host, "").WebSocket(), nil)
	s.t = n.T
	return s
}

// Close ends the connection, and so its calls.
func (s *Socket) Close() { s.conn.Close() }

func (s *Socket) read(onItem func(json.RawMessage)) {
	defer s.Close()
	for {
		var reply struct {
			ID     int
			Result json.RawMessage
			Error  *CallError
			Params struct{ Result json.RawMessage }
		}
		err := s.conn.ReadJSON(&reply)
		s.mu.Lock()
		done, all := s.open[reply.ID], s.open
		if delete(s.open, reply.ID); err != nil {
			s.open = nil
		}
		s.mu.Unlock()
		switch {
		case err != nil:
			close(s.Ended)
			for _, done := range all {
				done(nil, fmt.Errorf("the connection has ended: %w", err))
			}
			return
		case done == nil && onItem != nil:
			onItem(reply.Params.Result)
		case done == nil:
		case reply.Error != nil:
			done(nil, reply.Error)
		default:
			done(reply.Result, nil)
		}
	}
}

// Start makes a call without waiting for its answer. done may not wait either.
func (s *Socket) Start(done func(json.RawMessage, error), method string, params ...any) {
	s.mu.Lock()
	if s.open == nil {
		s.mu.Unlock()
		done(nil, errors.New("the connection has ended"))
		return
	}
	s.lastID++
	id := s.lastID
	s.open[id] = done
	s.mu.Unlock()
	s.writing.Lock()
	defer s.writing.Unlock()
	_ = s.conn.WriteMessage(websocket.TextMessage, request(id, method, params)) // the reader notices an error
}

// Call waits for the answer, or for the end of the connection.
func (s *Socket) Call(method string, params ...any) (result json.RawMessage, err error) {
	done := make(chan struct{})
	s.Start(func(r json.RawMessage, e error) { result, err = r, e; close(done) }, method, params...)
	<-done
	return result, err
}

// Try makes a call, and waits for so long.
func (s *Socket) Try(within time.Duration, method string, params ...any) (gjson.Result, error) {
	var result json.RawMessage
	answered := make(chan error, 1)
	s.Start(func(r json.RawMessage, err error) { result = r; answered <- err }, method, params...)
	select {
	case err := <-answered:
		return gjson.ParseBytes(result), err
	case <-time.After(within):
		return gjson.Result{}, fmt.Errorf("no answer within %v", within)
	}
}

// Receipt sends a transaction, and has the gateway wait for so long.
func (s *Socket) Receipt(raw hexutil.Bytes, within time.Duration) (gjson.Result, error) {
	return s.Try(within+time.Second, "eth_sendRawTransactionSync", raw, within.Milliseconds())
}

// Send is Receipt for a caller who only needs there to be one.
func (s *Socket) Send(raw hexutil.Bytes, within time.Duration) error {
	_, err := s.Receipt(raw, within)
	return err
}

// Stream sends transactions at a steady rate.
func (s *Socket) Stream(every time.Duration, next func() hexutil.Bytes) *Watch {
	return Repeat(s.t, every, func() error {
		_, err := s.Call("eth_sendRawTransactionSync", next())
		return err
	})
}
