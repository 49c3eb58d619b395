package main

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
	Method       string
	Params       []json.RawMessage
	Result       json.RawMessage `json:",omitempty"`
	Code         int             `json:",omitempty"` // 0 with an Error: no answer came
	Error        string          `json:",omitempty"`
	Final        bool            `json:",omitempty"` // asked of the mended network, after the load
}

func (c *call) found() bool { return c.Error == "" && string(c.Result) != "null" }

func (c *call) refused() bool {
	return c.Code == 5 || c.Code == 6 || c.Code == -32005 || c.Code == -32000 && c.Method == sendPlain
}

func (c *call) saved() bool {
	return c.found() || c.Code == 4 && strings.Contains(c.Error, "is saved")
}

// decode gives the zero value for JSON that does not fit, which no check takes for a right answer.
func decode[T any](text json.RawMessage) (value T) {
	json.Unmarshal(text, &value)
	return value
}

// A recorder makes calls, each exactly once, and writes them down.
type recorder struct {
	urls   []string
	http   http.Client
	opened time.Time

	mu    sync.Mutex
	file  *os.File
	zip   *gzip.Writer
	final bool
}

func newRecorder(path string, urls []string) (*recorder, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	r := &recorder{urls: urls, opened: time.Now(), file: file, zip: must(gzip.NewWriterLevel(file, gzip.BestSpeed))}
	r.http.Transport = &http.Transport{MaxIdleConnsPerHost: 4096, DisableCompression: true}
	return r, nil
}

// now never goes back, whatever the wall clock does.
func (r *recorder) now() instant {
	return instant(r.opened.UnixNano() + int64(time.Since(r.opened)))
}

func (r *recorder) ask(wait time.Duration, method string, params ...any) *call {
	return r.askAt(rand.N(len(r.urls)), wait, method, params...)
}

func (r *recorder) askAt(gateway int, wait time.Duration, method string, params ...any) *call {
	c := &call{Gateway: gateway, Method: method, Params: []json.RawMessage{}}
	for _, p := range params {
		c.Params = append(c.Params, must(json.Marshal(p)))
	}
	c.Began = r.now()
	if err := r.post(c, wait); err != nil {
		c.Error = err.Error()
	}
	c.Ended = r.now()
	r.write(c)
	return c
}

func (r *recorder) post(c *call, wait time.Duration) error {
	ctx, cancel := context.WithTimeout(context.Background(), wait)
	defer cancel()
	body := must(json.Marshal(map[string]any{"jsonrpc": "2.0", "id": 1, "method": c.Method, "params": c.Params}))
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, r.urls[c.Gateway], bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := r.http.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if body, err = io.ReadAll(response.Body); err != nil {
		return err
	}
	var reply struct {
		Result json.RawMessage
		Error  struct {
			Code    int
			Message string
		}
	}
	err = json.Unmarshal(body, &reply)
	c.Result, c.Code, c.Error = reply.Result, reply.Error.Code, reply.Error.Message
	return err
}

func (r *recorder) write(c *call) {
	r.mu.Lock()
	defer r.mu.Unlock()
	c.Final = r.final
	json.NewEncoder(r.zip).Encode(c) // close reports a failure
}

// finalize marks all further calls as Final.
func (r *recorder) finalize() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.final = true
}

func (r *recorder) close() error {
	r.http.CloseIdleConnections()
	return errors.Join(r.zip.Close(), r.file.Close())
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
