package jsonrpc

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"weft.dev/weft/internal/gateway/share"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/platform/clocktest"
)

// A laborious result takes a second to encode.
type laborious struct{}

func (laborious) MarshalJSON() ([]byte, error) {
	time.Sleep(time.Second)
	return []byte("1"), nil
}

type reserving struct{}

func (reserving) Reserve(ctx context.Context, bytes int) (laborious, error) {
	return laborious{}, share.Reserve(ctx, bytes)
}

func TestOnlyLargeRepliesTakeTurnsToBeEncoded(t *testing.T) {
	if clocktest.Run(t, TestOnlyLargeRepliesTakeTurnsToBeEncoded) {
		return
	}
	s := newServer(t, cluster.Limits{}, nil)
	if err := s.api.Reads.RegisterName("test", reserving{}); err != nil {
		t.Fatal(err)
	}
	for bytes, seconds := range map[string]time.Duration{"1000": 1, "2000000": 5} {
		call, began := `{"jsonrpc":"2.0","id":1,"method":"test_reserve","params":[`+bytes+`]}`, time.Now()
		reply, _, err := fetch(t, s, "identity", "["+strings.Repeat(call+",", 9)+call+"]")
		if took := time.Since(began); err != nil || gjson.Get(reply, "#.result|#").Int() != 10 || took/time.Second != seconds {
			t.Errorf("ten replies of %s bytes took %v: %s, %v", bytes, took, reply, err)
		}
	}
}
