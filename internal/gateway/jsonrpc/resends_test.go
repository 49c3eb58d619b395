package jsonrpc

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/gorilla/websocket"
	"github.com/tidwall/gjson"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/platform/clocktest"
)

// A backlog answers each send "unknown", until its transaction has ended. Its client may have two resends served, and earns none with time.
type backlog struct {
	*testing.T
	server *Server
	conn   *websocket.Conn
	lastID int

	mu     sync.Mutex
	served int
	ended  map[int64]bool
}

func newBacklog(t *testing.T) *backlog {
	b := &backlog{T: t, ended: map[int64]bool{}}
	b.server = newServer(t, cluster.Limits{}, map[string]Send{"send": func(ctx context.Context, params []gjson.Result, done func(Result, error)) {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.served++
		tx := params[0].Int()
		if b.ended[tx] {
			done(raw("true"), nil)
			return
		}
		hash := common.Hash{byte(tx)}
		done(nil, &Error{Code: Unknown, Data: hash, Hash: hash, Patience: time.Millisecond})
	}})
	b.server.resends.burst, b.server.resends.perSecond = 2, 0
	b.conn = dial(t, b.server)
	return b
}

func (b *backlog) end(tx int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.ended[tx] = true
	b.server.Ended(common.Hash{byte(tx)})
}

// send checks the answer, and whether the call got past the server.
func (b *backlog) send(tx int64, wantServed bool) {
	b.Helper()
	b.mu.Lock()
	before := b.served
	b.mu.Unlock()
	b.lastID += 7
	id := fmt.Sprint(b.lastID)
	if b.lastID%2 == 0 {
		id = `"call ` + id + `"`
	}
	reply := exchangeOn(b, b.conn, request(id, "send", fmt.Sprint(tx)))

	b.mu.Lock()
	defer b.mu.Unlock()
	isUnknown := reply.Get("error.code").Int() == Unknown && reply.Get("error.data").Str == common.Hash{byte(tx)}.Hex()
	if !gjson.Valid(reply.Raw) || reply.Get("id").Raw != id || isUnknown == b.ended[tx] {
		b.Fatalf("call %s of transaction %d got %s", id, tx, reply.Raw)
	}
	if served := b.served > before; served != wantServed {
		b.Fatalf("call %s of transaction %d: served is %v", id, tx, served)
	}
}

func TestResendsBeyondTheirAllowanceAreNotServed(t *testing.T) {
	if clocktest.Run(t, TestResendsBeyondTheirAllowanceAreNotServed) {
		return
	}
	b := newBacklog(t)
	for range 3 {
		b.send(1, true)
	}
	for range 10 {
		b.send(1, false)
	}
	b.send(2, true) // it is new
	b.send(2, false)

	b.end(1)
	b.send(1, true) // its receipt earns one resend
	b.send(2, true)
	b.send(2, false)
	b.send(1, true)
	if taken := 2*b.server.limits.Sends - b.server.resends.room.Free(); taken != 0 {
		t.Errorf("%d are still counted as put off", taken)
	}
}

func TestOneClientsResendsPutOffNoOthers(t *testing.T) {
	r, text := newResends(100), []byte(request(1, "send", "1"))
	r.burst, r.perSecond = 0, 0
	r.watched(func(_ context.Context, _ []gjson.Result, done func(Result, error)) {
		done(nil, &Error{Code: Unknown, Patience: time.Second})
	}, "a", r.textOf("a", text).key)(t.Context(), nil, func(Result, error) {})
	for client, want := range map[string]bool{"a": true, "b": false} {
		if _, isExcess := r.isExcess(client, r.textOf(client, text).key, r.began); isExcess != want {
			t.Errorf("client %s: put off is %v", client, isExcess)
		}
	}
}

func TestASendWhoseOutcomeCameBeforeItsUnknownIsServedAgain(t *testing.T) {
	r := newResends(100)
	r.burst, r.perSecond = 0, 0
	r.watched(func(ctx context.Context, _ []gjson.Result, done func(Result, error)) {
		r.end(common.Hash{1})
		done(nil, &Error{Code: Unknown, Hash: common.Hash{1}, Patience: time.Second})
	}, "a", 1)(t.Context(), nil, func(Result, error) {})
	if _, isExcess := r.isExcess("a", 1, r.began); isExcess {
		t.Error("it is put off")
	}
}

func TestFewResendsAreRemembered(t *testing.T) {
	r := newResends(100)
	for key := range uint64(1000) {
		r.watched(func(_ context.Context, _ []gjson.Result, done func(Result, error)) {
			done(nil, &Error{Code: Unknown, Patience: time.Second})
		}, "a", key)(t.Context(), nil, func(Result, error) {})
		r.isExcess(fmt.Sprint("client ", key), key, time.Now())
		r.end(common.Hash{byte(key), byte(key >> 8)})
	}
	if n := len(r.young.ended) + len(r.old.ended); n > 200 {
		t.Errorf("it holds %d hashes", n)
	}
	if n := len(r.young.sends) + len(r.young.allowances) + len(r.old.sends) + len(r.old.allowances); n > 202 {
		t.Errorf("it holds %d", n)
	}
}

// A request that is put off is never parsed, so it must differ from one that was in nothing but a valid id.
func TestOnlyAPlainIDIsCutOutOfARequest(t *testing.T) {
	r := newResends(100)
	key := r.textOf("a", []byte(request(1, "send", "1"))).key
	for id, isSame := range map[string]bool{
		`0`: true, `12345678901`: true, ` 5`: true, `""`: true, `"a-b c"`: true,
		`007`: false, `1.5`: false, `-1`: false, `1e3`: false, `null`: false, ``: false, `{}`: false, `"a`: false,
		`"a\"`: false, `"a\"b"`: false, "\"a\n\"": false, `1"a"`: false, strings.Repeat("1", 100): false,
	} {
		if got := r.textOf("a", []byte(request(id, "send", "1"))); (got.key == key) != isSame || isSame && got.id != strings.TrimSpace(id) {
			t.Errorf("the id %s gives %+v", id, got)
		}
	}
	for _, other := range []string{request(1, "send", "2"), request(1, "sent", "1"), "[" + request(1, "send", "1") + "]"} {
		if r.textOf("a", []byte(other)).key == key {
			t.Errorf("%s passes for the same", other)
		}
	}
	if got := r.textOf("a", []byte(`{"more":{"id":1},"id":1}`)); got.key != 0 {
		t.Errorf("an inner id is cut out: %+v", got)
	}
}

func TestResendsOverHTTPAndInBatchesArePutOffToo(t *testing.T) {
	if clocktest.Run(t, TestResendsOverHTTPAndInBatchesArePutOffToo) {
		return
	}
	for _, way := range []string{"HTTP", "HTTP batch", "WebSocket batch"} {
		b := newBacklog(t)
		ask := func(id int) gjson.Result {
			body := request(id, "send", "1")
			switch way {
			case "HTTP":
				_, reply := post(b.server, "/", body)
				return gjson.Parse(reply)
			case "HTTP batch":
				_, reply := post(b.server, "/", "["+body+"]")
				return gjson.Get(reply, "0")
			}
			return exchangeOn(t, b.conn, "["+body+"]").Get("0")
		}
		for id := range 10 {
			if got, want := ask(id).Get("[id,error.code,error.data]").Raw, fmt.Sprintf(`[%d,%d,"%s"]`, id, Unknown, common.Hash{1}); got != want {
				t.Fatalf("%s: got %s, want %s", way, got, want)
			}
		}
		if b.end(1); b.served != 3 {
			t.Errorf("%s: %d were served, with an allowance of two resends", way, b.served)
		}
		if reply := ask(10); !reply.Get("result").Bool() || b.server.resends.room.Free() != 2*b.server.limits.Sends {
			t.Errorf("%s: after its end it got %s, or some are still counted as put off", way, reply.Raw)
		}
	}
}
