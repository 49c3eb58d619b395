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
	t       *testing.T
	conn    *websocket.Conn
	writing sync.Mutex

	mu     sync.Mutex
	lastID int
	open   map[int]func(json.RawMessage, error) // nil once the connection has ended
}

type callError struct {
	Code    int
	Message string
}

func (e *callError) Error() string  { return fmt.Sprintf("error %d: %s", e.Code, e.Message) }
func (e *callError) ErrorCode() int { return e.Code }

// Socket connects to a gateway as the client with the address 127.0.0.host.
func (n *Net) Socket(gateway int, host byte) *Socket {
	n.T.Helper()
	conn, err := n.ClientAt(gateway, host, "").WebSocket()
	n.Must(err)
	s := &Socket{t: n.T, conn: conn, open: map[int]func(json.RawMessage, error){}}
	n.T.Cleanup(s.Close)
	go s.read()
	return s
}

// Close ends the connection, and so its calls.
func (s *Socket) Close() { s.conn.Close() }

func (s *Socket) read() {
	for {
		var reply struct {
			ID     int
			Result json.RawMessage
			Error  *callError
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
			for _, done := range all {
				done(nil, fmt.Errorf("the connection has ended: %w", err))
			}
			return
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

// Try makes a call, and waits for so long.
func (s *Socket) Try(within time.Duration, method string, params ...any) (gjson.Result, error) {
	type answer struct {
		result json.RawMessage
		err    error
	}
	answered := make(chan answer, 1)
	s.Start(func(result json.RawMessage, err error) { answered <- answer{result, err} }, method, params...)
	select {
	case a := <-answered:
		return gjson.ParseBytes(a.result), a.err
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
		ended := make(chan error, 1)
		s.Start(func(_ json.RawMessage, err error) { ended <- err }, "eth_sendRawTransactionSync", next())
		return <-ended
	})
}
