package testnet

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/rpc"
	"github.com/gorilla/websocket"
	"github.com/tidwall/gjson"
)

// An Object is one in JSON.
type Object = map[string]any

// A Client calls one gateway from one IP address, over HTTP.
type Client struct {
	RPC  *rpc.Client
	HTTP *http.Client
	T    *testing.T

	url    string
	dialer *net.Dialer
	limit  time.Duration // of each call, if not 0
}

// Client returns one without a key, at 127.0.0.1.
func (n *Net) Client(gateway int) *Client { return n.ClientAt(gateway, 1, "") }

// Clients returns such a client for each gateway. Their calls fail after a time, unless that is 0.
func (n *Net) Clients(limit time.Duration) (clients []*Client) {
	for gateway := range n.URLs() {
		clients = append(clients, n.Client(gateway).Within(limit))
	}
	return clients
}

// ClientAt returns one whose address is 127.0.0.host, and which has an API key unless that is empty.
func (n *Net) ClientAt(gateway int, host byte, key string) *Client {
	n.T.Helper()
	c := &Client{T: n.T, url: n.URLs()[gateway] + "/", dialer: &net.Dialer{}}
	if host != 1 { // a socket that is bound to an address can't share its port
		c.dialer.LocalAddr = &net.TCPAddr{IP: net.IPv4(127, 0, 0, host)}
	}
	if key != "" {
		c.url += "?key=" + key
	}
	c.HTTP = &http.Client{Transport: &http.Transport{DialContext: c.dialer.DialContext, MaxIdleConnsPerHost: 256}}
	n.T.Cleanup(c.HTTP.CloseIdleConnections)
	var err error
	c.RPC, err = rpc.DialOptions(n.T.Context(), c.url, rpc.WithHTTPClient(c.HTTP))
	n.Must(err)
	return c
}

// Within returns the same client, but each of its calls fails after so long.
func (c *Client) Within(limit time.Duration) *Client {
	limited := *c
	limited.limit = limit
	return &limited
}

// Get decodes a call's result.
func (c *Client) Get(result any, method string, params ...any) error {
	ctx := c.T.Context()
	if c.limit > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, c.limit)
		defer cancel()
	}
	return c.RPC.CallContext(ctx, result, method, params...)
}

// Try returns a call's result.
func (c *Client) Try(method string, params ...any) (gjson.Result, error) {
	var result json.RawMessage
	err := c.Get(&result, method, params...)
	return gjson.ParseBytes(result), err
}

// Call is Try for a call that must succeed.
func (c *Client) Call(method string, params ...any) gjson.Result {
	c.T.Helper()
	result, err := c.Try(method, params...)
	if err != nil {
		c.T.Fatalf("setting up: %s: %v", method, err)
	}
	return result
}

// A Receipt has the fields that tests look at.
type Receipt struct {
	TransactionHash                                          common.Hash
	Position, BlockNumber, TransactionIndex, Status, GasUsed hexutil.Uint64
	ContractAddress                                          *common.Address
	Logs                                                     []struct{ Data hexutil.Bytes }
}

// Send waits for a receipt for up to five minutes, or until the context ends.
func (c *Client) Send(ctx context.Context, raw hexutil.Bytes) (receipt Receipt, err error) {
	err = c.RPC.CallContext(ctx, &receipt, "eth_sendRawTransactionSync", raw, 300_000)
	return receipt, err
}

// MustSend is Send for a transaction that must get a receipt.
func (c *Client) MustSend(raw hexutil.Bytes) Receipt {
	c.T.Helper()
	receipt, err := c.Send(c.T.Context(), raw)
	(&Net{T: c.T}).Must(err)
	return receipt
}

// Post sends any bytes, and returns the reply's.
func (c *Client) Post(ctx context.Context, body []byte) ([]byte, error) {
	request, _ := http.NewRequestWithContext(ctx, http.MethodPost, c.url, bytes.NewReader(body))
	reply, err := c.HTTP.Do(request)
	if err != nil {
		return nil, err
	}
	defer reply.Body.Close()
	return io.ReadAll(reply.Body)
}

// WebSocket opens a bare connection, which ends with the test.
func (c *Client) WebSocket() *websocket.Conn {
	c.T.Helper()
	conn, _, err := (&websocket.Dialer{NetDialContext: c.dialer.DialContext}).Dial("ws"+strings.TrimPrefix(c.url, "http"), nil)
	(&Net{T: c.T}).Must(err)
	context.AfterFunc(c.T.Context(), func() { conn.Close() })
	return conn
}

// DrainedSocket is WebSocket for a client that reads all replies, and ignores them.
func (c *Client) DrainedSocket() *websocket.Conn {
	conn := c.WebSocket()
	go io.Copy(io.Discard, conn.NetConn())
	return conn
}

// Request returns the bytes of a call.
func Request(method string, params ...any) []byte { return request(1, method, params) }

func request(id int, method string, params []any) []byte {
	body, _ := json.Marshal(Object{"jsonrpc": "2.0", "id": id, "method": method, "params": append([]any{}, params...)})
	return body
}

// CodeOf returns the code of a gateway's error, and 0 for any other.
func CodeOf(err error) int {
	if coded, ok := errors.AsType[rpc.Error](err); ok {
		return coded.ErrorCode()
	}
	return 0
}

// Quantity reads a number in hexadecimal, or a word.
func Quantity(r gjson.Result) uint64 { return common.HexToHash(r.Str).Big().Uint64() }
