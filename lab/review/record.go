package review

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const (
	sendSync  = "eth_sendRawTransactionSync"
	sendPlain = "eth_sendRawTransaction"
	// gaveUp is no method: it notes that the client ran out of patience on a mended network.
	gaveUp = "gaveUp"
)

// An instant is Unix time in nanoseconds.
type instant int64

// A call is one line of the record.
type call struct {
	Began, Ended instant
	Gateway      int
	Team         string `json:",omitempty"` // whose API key it showed
	Socket       bool   `json:",omitempty"` // over WebSocket
	Method       string
	Params       []json.RawMessage
	Result       json.RawMessage `json:",omitempty"`
	Code         int             `json:",omitempty"` // 0 with an Error: no answer came
	Error        string          `json:",omitempty"`
	Owed         uint64          `json:",omitempty"` // the position of a log that a subscription was kept open for
	Final        bool            `json:",omitempty"` // asked of the mended network, after the load
}

type reply struct {
	ID     uint64
	Result json.RawMessage
	Error  struct {
		Code    int
		Message string
	}
}

func (c *call) request(id uint64) []byte {
	return must(json.Marshal(map[string]any{"jsonrpc": "2.0", "id": id, "method": c.Method, "params": c.Params}))
}

func (c *call) found() bool { return c.Error == "" && string(c.Result) != "null" }

func (c *call) refused() bool {
	return c.Code == 5 || c.Code == 6 || c.Code == -32005 || c.Code == -32000 && c.Method == sendPlain
}

// retryable says whether a refusal was for want of room.
func (c *call) retryable() bool { return c.refused() && strings.Contains(c.Error, "try again") }

// patient says whether a client without a key sent a transaction, and waited for its receipt.
func (c *call) patient() bool {
	return c.Method == sendSync && c.Team == "" && decode[int64](c.Params[1]) == sendWait.Milliseconds()
}

func (c *call) overQuota() bool { return strings.HasPrefix(c.Error, "quota exceeded:") }

func (c *call) saved() bool {
	return c.found() || c.Code == 4 && strings.Contains(c.Error, "is saved")
}

// decode gives the zero value for JSON that does not fit, which no check takes for a right answer.
func decode[T any](text json.RawMessage) (value T) {
	json.Unmarshal(text, &value)
	return value
}

// A recorder makes calls, each exactly once, half of them over WebSocket, and writes them down.
type recorder struct {
	*tape
	team  string
	urls  []string
	http  http.Client
	lines []line

	posting atomic.Int32
}

// maxPosts bounds a recorder's HTTP connections. In an outage, further calls all go over WebSocket.
const maxPosts = 2000

// A tape is the record that all teams' recorders write to.
type tape struct {
	opened    time.Time
	recorders []*recorder

	final atomic.Bool // all further calls are Final

	mu   sync.Mutex
	file *os.File
	zip  *gzip.Writer
}

func newRecorder(path string, urls []string) (*recorder, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	t := &tape{opened: time.Now(), file: file, zip: must(gzip.NewWriterLevel(file, gzip.BestSpeed))}
	return t.recorder("", urls), nil
}

// as returns a recorder that shows a team's key.
func (r *recorder) as(team, key string) *recorder {
	var urls []string
	for _, url := range r.urls {
		urls = append(urls, url+"/?key="+key)
	}
	return r.recorder(team, urls)
}

func (t *tape) recorder(team string, urls []string) *recorder {
	r := &recorder{tape: t, team: team, urls: urls}
	r.http.Transport = &http.Transport{MaxIdleConnsPerHost: 4096, DisableCompression: true}
	for range len(urls) * socketsPerGateway {
		r.lines = append(r.lines, line{turn: make(chan struct{}, 1)})
	}
	t.recorders = append(t.recorders, r)
	return r
}

// now never goes back, whatever the wall clock does.
func (r *recorder) now() instant {
	return instant(r.opened.UnixNano() + int64(time.Since(r.opened)))
}

func (r *recorder) ask(wait time.Duration, method string, params ...any) *call {
	return r.askAt(rand.N(len(r.urls)), wait, method, params...)
}

func (r *recorder) askAt(gateway int, wait time.Duration, method string, params ...any) *call {
	c := &call{Gateway: gateway, Team: r.team, Socket: rand.N(2) == 0 || r.posting.Load() > maxPosts, Method: method, Params: []json.RawMessage{}}
	for _, p := range params {
		c.Params = append(c.Params, must(json.Marshal(p)))
	}
	c.Began = r.now()
	ctx, cancel := context.WithTimeout(context.Background(), wait)
	defer cancel()
	carry := r.post
	if c.Socket {
		carry = r.overSocket
	}
	if answer, err := carry(ctx, c); err != nil {
		c.Error = err.Error()
	} else {
		c.Result, c.Code, c.Error = answer.Result, answer.Error.Code, answer.Error.Message
	}
	c.Ended = r.now()
	r.write(c)
	return c
}

func (r *recorder) post(ctx context.Context, c *call) (answer reply, err error) {
	r.posting.Add(1)
	defer r.posting.Add(-1)
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, r.urls[c.Gateway], bytes.NewReader(c.request(1)))
	if err != nil {
		return answer, err
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := r.http.Do(request)
	if err != nil {
		return answer, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err == nil {
		err = json.Unmarshal(body, &answer)
	}
	return answer, err
}

func (t *tape) write(c *call) {
	c.Final = t.final.Load()
	line := append(must(json.Marshal(c)), '\n')
	t.mu.Lock()
	defer t.mu.Unlock()
	t.zip.Write(line) // close reports a failure
}

func (t *tape) close() error {
	for _, r := range t.recorders {
		r.http.CloseIdleConnections()
		for _, l := range r.lines {
			if l.open != nil {
				l.open.conn.Close()
			}
		}
	}
	return errors.Join(t.zip.Close(), t.file.Close())
}

func readRecord(path string) ([]*call, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	zip, err := gzip.NewReader(file)
	if err != nil {
		return nil, err
	}
	var lines [][]byte
	scanner := bufio.NewScanner(zip)
	for scanner.Buffer(nil, 1<<30); scanner.Scan(); {
		lines = append(lines, bytes.Clone(scanner.Bytes()))
	}
	calls, errs := make([]*call, len(lines)), make([]error, len(lines))
	each(len(lines), cores, func(i int) { errs[i] = json.Unmarshal(lines[i], &calls[i]) })
	return calls, errors.Join(append(errs, scanner.Err())...)
}

// cores is how many the checker uses.
const cores = 8

// each calls do for every i below n, so many at a time.
func each(n, atOnce int, do func(i int)) {
	var all sync.WaitGroup
	for first := range min(n, atOnce) {
		all.Go(func() {
			for i := first; i < n; i += atOnce {
				do(i)
			}
		})
	}
	all.Wait()
}
