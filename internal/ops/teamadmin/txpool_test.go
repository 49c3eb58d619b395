package teamadmin_test

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rpc"
	"github.com/tidwall/gjson"

	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/clocktest"
)

func TestAClientSeesOnlyItsOwnUnfinishedTransactions(t *testing.T) {
	if clocktest.Run(t, TestAClientSeesOnlyItsOwnUnfinishedTransactions) {
		return
	}
	n := start(t)
	own := n.dial("http", 0, n.addTeam(protocol.TeamChange{Name: "own"}))
	other := n.dial("http", 0, n.addTeam(protocol.TeamChange{Name: "other"}))
	ask := func(client *rpc.Client, method string, params ...any) gjson.Result {
		var result json.RawMessage
		if err := client.Call(&result, method, params...); err != nil {
			return gjson.Result{Raw: err.Error()}
		}
		return gjson.ParseBytes(result)
	}
	expect := func(what string, got gjson.Result, want string) {
		t.Helper()
		if !strings.HasPrefix(got.Raw, want) {
			t.Errorf("%s: got %s, want %s", what, got.Raw, want)
		}
	}
	key := newSender()
	address := crypto.PubkeyToAddress(key.PublicKey)
	second := sign(key, 1, &address, nil)
	hash, sent := crypto.Keccak256Hash(second).Hex(), make(chan error, 1)
	go func() {
		_, err := send(own, second)
		sent <- err
	}()
	n.eventually("the second is queued", func() bool { return ask(own, "txpool_contentFrom", address).Get("queued.1.hash").Str == hash })

	const nothing = `{"pending":{},"queued":{}}`
	expect("the content", ask(own, "txpool_content").Get("queued."+address.Hex()+".1.[hash,blockHash]"), `["`+hash+`",null]`)
	expect("the count", ask(own, "txpool_status"), `{"pending":"0x0","queued":"0x1"}`)
	for method, params := range map[string][]any{"txpool_content": nil, "txpool_contentFrom": {address}} {
		expect("another team", ask(other, method, params...), nothing)
		expect("a client without a key", ask(n.dial("http", 0, ""), method, params...), "only a client with an API key")
	}
	n.runs(own, sign(key, 0, &address, nil))
	if err := <-sent; err != nil {
		t.Fatal(err)
	}
	expect("what is left", ask(own, "txpool_contentFrom", address), nothing)
}
