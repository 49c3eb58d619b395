package hostile

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"

	"github.com/tidwall/gjson"
)

// A Client calls one gateway over HTTP. On loopback it does so from
// 127.0.0.2, so that the gateway can tell it from everybody else.
type Client struct {
	url  string
	http http.Client
}

// Dial makes no connection yet.
func Dial(url string) *Client {
	return &Client{url, http.Client{Transport: &http.Transport{DialContext: Connect, MaxIdleConnsPerHost: 16}}}
}

// Connect opens a connection as a Client does: on loopback, from an address of its own.
func Connect(ctx context.Context, network, addr string) (net.Conn, error) {
	var dialer net.Dialer
	if strings.HasPrefix(addr, "127.") {
		dialer.LocalAddr = &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}
	}
	return dialer.DialContext(ctx, network, addr)
}

// Close closes its idle connections.
func (c *Client) Close() { c.http.CloseIdleConnections() }

// Request encodes a call. Its parameters must be plain values.
func Request(method string, params ...any) []byte {
	body, _ := json.Marshal(map[string]any{"jsonrpc": "2.0", "id": 1, "method": method, "params": append([]any{}, params...)})
	return body
}

// Call returns the whole reply, with its result or error.
func (c *Client) Call(ctx context.Context, method string, params ...any) (gjson.Result, error) {
	return c.Post(ctx, Request(method, params...))
}

// Post sends any bytes. An error means that there was no reply.
func (c *Client) Post(ctx context.Context, body []byte) (gjson.Result, error) {
	response, err := c.post(ctx, bytes.NewReader(body))
	if err != nil {
		return gjson.Result{}, err
	}
	defer response.Body.Close()
	reply, err := io.ReadAll(response.Body)
	if err == nil && !gjson.ValidBytes(reply) {
		err = fmt.Errorf("%s: %.100q", response.Status, reply)
	}
	return gjson.ParseBytes(reply), err
}

// Stall begins a request with some bytes, and sends no more. It returns when the gateway gives up on it, or the context ends.
func (c *Client) Stall(ctx context.Context, start []byte) {
	silence, end := io.Pipe()
	defer end.Close()
	defer context.AfterFunc(ctx, func() { end.Close() })()
	if response, err := c.post(ctx, io.MultiReader(bytes.NewReader(start), silence)); err == nil {
		response.Body.Close()
	}
}

func (c *Client) post(ctx context.Context, body io.Reader) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, c.url, body)
	if err != nil {
		return nil, err
	}
	return c.http.Do(request)
}
