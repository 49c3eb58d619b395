package jsonrpc

import (
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/platform/clocktest"
)

type streaming struct{}

// Digits gives each of so many digits a thousand times. Its stream fails at the part with a number.
func (streaming) Digits(ctx context.Context, digits, failsAt int) string {
	part := 0
	OrStream(ctx, func(_ context.Context, b []byte) ([]byte, bool, error) {
		if part++; part == failsAt {
			return nil, false, errors.New("broken")
		} else if part == 1 {
			b = append(b, '"')
		}
		if b = append(b, thousandEach(part)[1000*(part-1):]...); part == digits {
			b = append(b, '"')
		}
		return b, part < digits, nil
	})
	return thousandEach(digits)
}

func thousandEach(digits int) (text string) {
	for digit := range digits {
		text += strings.Repeat(fmt.Sprint(digit%10), 1000)
	}
	return text
}

func fetch(t *testing.T, s *Server, encodings, request string) (reply, encoding string, _ error) {
	server := clocktest.NewServer(t, s)
	r, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, server.URL, strings.NewReader(request))
	r.Header.Set("Accept-Encoding", encodings)
	response, err := http.DefaultClient.Do(r)
	if err != nil {
		return "", "", err
	}
	defer response.Body.Close()
	var body io.Reader = response.Body
	if encoding = response.Header.Get("Content-Encoding"); encoding == "gzip" {
		if body, err = gzip.NewReader(body); err != nil {
			return "", "", err
		}
	}
	text, err := io.ReadAll(body)
	return string(text), encoding, err
}

func TestAResultThatFitsInNoReplyIsStreamed(t *testing.T) {
	if clocktest.Run(t, TestAResultThatFitsInNoReplyIsStreamed) {
		return
	}
	s := newServer(t, cluster.Limits{ReplyBytes: 8000}, nil)
	if err := s.api.Reads.RegisterName("test", streaming{}); err != nil {
		t.Fatal(err)
	}
	s.api.Streamed = []string{"test_digits"}
	digits := func(id, n, failsAt int) string {
		return fmt.Sprintf(`{"jsonrpc":"2.0","id":%d,"method":"test_digits","params":[%d,%d]}`, id, n, failsAt)
	}
	for _, encoding := range []string{"identity", "gzip"} {
		reply, _, err := fetch(t, s, encoding, "["+digits(1, 20, 0)+","+digits(2, 1, 1)+","+digits(3, 20, 1)+"]")
		got := gjson.GetMany(reply, "#.id", "0.result", "1.result", "2.error.message")
		if err != nil || !gjson.Valid(reply) || got[0].Raw != "[1,2,3]" || got[1].Str != thousandEach(20) || got[2].Str != thousandEach(1) || got[3].Str != "broken" {
			t.Errorf("%s: got %.200s, %v", encoding, got, err)
		}
		if reply, _, err := fetch(t, s, encoding, digits(1, 20, 15)); err == nil {
			t.Errorf("%s: a reply that broke off passes for whole: %.200s", encoding, reply)
		}
	}
	if free := s.heldReplyBytes.Free(); free != s.limits.HeldBytes {
		t.Errorf("%d bytes are still held", s.limits.HeldBytes-free)
	}
}

func TestALargeReplyIsCompressedIfTheClientAsks(t *testing.T) {
	if clocktest.Run(t, TestALargeReplyIsCompressedIfTheClientAsks) {
		return
	}
	s := newServer(t, cluster.Limits{}, nil)
	for _, c := range []struct {
		bytes           int
		accepted, wants string
	}{
		{600_000, "br, GZIP;q=0.5", "gzip"}, {leastCompressedBytes, "gzip", "gzip"}, {5000, "gzip", ""}, {600_000, "identity", ""}, {600_000, "gzip; q=0, br", ""},
	} {
		text := strings.Repeat("x", c.bytes)
		reply, encoding, err := fetch(t, s, c.accepted, `{"jsonrpc":"2.0","id":1,"method":"test_echo","params":["`+text+`"]}`)
		if err != nil || encoding != c.wants || gjson.Get(reply, "result").Str != text {
			t.Errorf("%+v: got %d bytes as %q, %v", c, len(reply), encoding, err)
		}
	}
}
