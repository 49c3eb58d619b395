package jsonrpc

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/rpc"

	"weft.dev/weft/internal/model/cluster"
)

type shapes struct{}

type named struct{ Name string }

func (shapes) Echo(_ context.Context, n hexutil.Uint64, optional *named, data *hexutil.Bytes) ([]any, error) {
	return []any{n, optional, data}, nil
}
func (shapes) Raw(text *json.RawMessage) json.RawMessage {
	if text == nil {
		return nil
	}
	return *text
}
func (shapes) Nothing() any        { return nil }
func (shapes) Fail() (any, error)  { return nil, errors.New("<no>") }
func (shapes) Coded() (any, error) { return nil, &Error{Code: 3, Message: "reverted", Data: "0x01"} }

func TestMethodsAnswerAsGoEthereumDoes(t *testing.T) {
	ours, theirs := newServer(t, cluster.Limits{}, nil), rpc.NewServer()
	if err := errors.Join(ours.api.Reads.RegisterName("a", shapes{}), theirs.RegisterName("a", shapes{})); err != nil {
		t.Fatal(err)
	}
	answer := func(h http.Handler, body string) string {
		r, w := httptest.NewRequest(http.MethodPost, "/", strings.NewReader(body)), httptest.NewRecorder()
		r.Header.Set("Content-Type", "application/json")
		h.ServeHTTP(w, r)
		return strings.TrimSpace(w.Body.String())
	}
	for _, method := range []string{"a_echo", "a_raw", "a_nothing", "a_fail", "a_coded", "a_Echo", "b_echo"} {
		for _, params := range []string{
			``, `null`, `[]`, `{}`, `"0x1"`, `[null]`, `[1]`, `[ "0x1" ]`, `["0x01"]`, `["0x1",null,"0x"]`,
			`["0x1",{"name":"<é>"},"0xab"]`, `["0x1",[]]`, `["0x1",{},"0xa"]`, `["0x1",null,null,null]`,
		} {
			if params != "" {
				params = `,"params":` + params
			}
			body := `{"jsonrpc":"2.0","id":"x","method":"` + method + `"` + params + `}`
			if got, want := answer(ours, body), answer(theirs, body); got != want {
				t.Errorf("%s\n got %s\nwant %s", body, got, want)
			}
		}
	}
}

type sharing struct{ *shapes }

func (sharing) Own() {}

func TestTheMethodsOfAnEmbeddedFieldAreNotServed(t *testing.T) {
	methods := Methods{}
	if err := methods.RegisterName("a", sharing{}); err != nil || len(methods) != 1 || methods["a_own"] == nil {
		t.Errorf("got %v, %v", methods, err)
	}
}
