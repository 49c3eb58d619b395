package pipe

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/http"

	"weft.dev/weft/internal/platform/sockets"
)

const maxPosts = 1024 // at once; each needs a connection

// poster makes an HTTP request for each call. A batch would be cheaper, but is answered only when its slowest call is.
type poster struct {
	ctx    context.Context
	url    string
	client http.Client
	slots  chan struct{}
}

func newPoster(ctx context.Context, network sockets.Network, url string) *poster {
	dial := func(ctx context.Context, _, address string) (net.Conn, error) { return network.Dial(ctx, address) }
	connections := &http.Transport{DialContext: dial, MaxIdleConnsPerHost: maxPosts}
	context.AfterFunc(ctx, connections.CloseIdleConnections)
	return &poster{ctx, url, http.Client{Transport: connections, Timeout: patience}, make(chan struct{}, maxPosts)}
}

func (p *poster) gathering() bool { return false }

func (p *poster) isUp() bool { return true }

func (p *poster) start(method string, params []byte, done Done) bool {
	select {
	case p.slots <- struct{}{}:
	default:
		return false
	}
	go func() {
		text, err := p.post(appendRequest(nil, 1, method, params))
		<-p.slots
		if err != nil {
			done(nil, ErrBroken)
			return
		}
		_, result, err := parseReply(text)
		done(result, err)
	}()
	return true
}

func (p *poster) post(body []byte) ([]byte, error) {
	request, err := http.NewRequestWithContext(p.ctx, http.MethodPost, p.url, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := p.client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	return io.ReadAll(response.Body)
}
