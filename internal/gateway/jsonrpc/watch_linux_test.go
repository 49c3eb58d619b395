package jsonrpc

import (
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/gorilla/websocket"
	"github.com/tidwall/gjson"

	"weft.dev/weft/internal/gateway/jsonrpc/arrival"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/platform/clocktest"
)

// lateBy is past a watchedServer's patience, which is long enough for a prompt reply on a busy machine.
const lateBy = 5 * time.Second

type watchedServer struct {
	*Server
	effector
	listener net.Listener
	client   *tls.Config // nil without TLS
	scheme   string      // "s" with it
}

func eachWatchedServer(t *testing.T, test func(*testing.T, *watchedServer)) {
	t.Parallel()
	for name, scheme := range map[string]string{"plain": "", "TLS": "s"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := &watchedServer{Server: newServer(t, cluster.Limits{}, nil), effector: effector{make(chan bool, 8)}, scheme: scheme}
			s.api.Patience = lateBy
			tcp := clocktest.Listen(t)
			if err := s.api.Reads.RegisterName("effect", s.effector); err != nil {
				t.Fatal("setting up: ", err)
			}
			if s.listener = Watch(tcp); scheme != "" {
				other := httptest.NewTLSServer(nil) // for its certificate
				defer other.Close()
				s.listener, s.client = tls.NewListener(s.listener, other.TLS), other.Client().Transport.(*http.Transport).TLSClientConfig
			}
			test(t, s)
		})
	}
}

// The gateway never pauses. Only its reader is held up.
func TestAnEffectLapsesIfItsRequestLayBehindAPile(t *testing.T) {
	eachWatchedServer(t, func(t *testing.T, s *watchedServer) {
		go s.Serve(t.Context(), s.listener)
		conn, _, err := (&websocket.Dialer{TLSClientConfig: s.client}).Dial("ws"+s.scheme+"://"+s.listener.Addr().String(), nil)
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		for range cap(s.starting) {
			s.starting <- struct{}{}
		}
		notification := []byte(`{"jsonrpc":"2.0","method":"test_echo","params":["` + strings.Repeat("x", 1000) + `"]}`)
		for range 100 {
			conn.WriteMessage(websocket.TextMessage, notification)
		}
		poll := request(1, "effect_make", `""`)
		conn.WriteMessage(websocket.TextMessage, []byte(poll))
		time.Sleep(lateBy)
		for range cap(s.starting) {
			<-s.starting
		}
		if reply := exchangeOn(t, conn, ""); <-s.settled || reply.Get("error.message").Str != errTooLate.Error() {
			t.Errorf("behind the pile: %s", reply.Raw)
		}
		for deadline := time.Now().Add(time.Minute); !exchangeOn(t, conn, poll).Get("result").Exists(); time.Sleep(arrival.AfterPause / 4) {
			if <-s.settled || time.Now().After(deadline) {
				t.Fatal("no later effect held")
			}
		}
	})
}

// The server is slow to turn to the second request on a connection.
func TestAnEffectLapsesIfItsPostLayUnread(t *testing.T) {
	eachWatchedServer(t, func(t *testing.T, s *watchedServer) {
		s.http.ConnState = func(_ net.Conn, state http.ConnState) {
			if state == http.StateIdle {
				time.Sleep(2 * lateBy)
			}
		}
		go s.Serve(t.Context(), s.listener)
		client := http.Client{Transport: &http.Transport{TLSClientConfig: s.client, MaxConnsPerHost: 1}}
		ask := func(body string) gjson.Result {
			response, err := client.Post("http"+s.scheme+"://"+s.listener.Addr().String(), "application/json", strings.NewReader(body))
			if err != nil {
				t.Fatal(err)
			}
			defer response.Body.Close()
			reply, _ := io.ReadAll(response.Body)
			return gjson.ParseBytes(reply)
		}
		ask(request(1, "test_echo", `""`))
		if reply := ask(request(1, "effect_make", `""`)); <-s.settled || reply.Get("error.message").Str != errTooLate.Error() {
			t.Errorf("got %s", reply.Raw)
		}
	})
}
