package jsonrpc

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"runtime"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gorilla/websocket"
	"github.com/tidwall/gjson"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/sockets/memory"
)

// greedy connects from another address than everybody else.
func greedy(_, addr string) (net.Conn, error) {
	return clocktest.Sockets().(*memory.Network).DialFrom(context.Background(), netip.MustParseAddr("127.0.0.2"), addr)
}

func listen(t *testing.T, s *Server) (addr string) {
	listener := clocktest.Listen(t)
	go s.Serve(t.Context(), listener)
	return listener.Addr().String()
}

func greedySocket(t *testing.T, addr string) (*websocket.Conn, error) {
	conn, _, err := (&websocket.Dialer{NetDial: greedy}).Dial("ws://"+addr, nil)
	if err == nil {
		t.Cleanup(func() { conn.Close() })
	}
	return conn, err
}

// beginMessage sends so many bytes of a longer message.
func beginMessage(t *testing.T, addr string, size int) error {
	conn, err := greedySocket(t, addr)
	if err == nil {
		conn.NetConn().Write(append(binary.BigEndian.AppendUint64([]byte{0x81, 0xff}, 5<<20), make([]byte, 4+size)...))
	}
	return err
}

func expectServed(t *testing.T, addr string) {
	t.Helper()
	client := &http.Client{Timeout: time.Minute}
	response, err := client.Post("http://"+addr, "application/json", strings.NewReader(request(1, "test_pad", "30000")))
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if reply, _ := io.ReadAll(response.Body); len(gjson.GetBytes(reply, "result").Str) != 30000 {
		t.Fatalf("another client got %.200s", reply)
	}
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("never happened: %s", what)
		}
	}
}

func TestHalfSentMessagesTakeOnlyTheirClientsShare(t *testing.T) {
	if clocktest.Run(t, TestHalfSentMessagesTakeOnlyTheirClientsShare) {
		return
	}
	const memory = 1 << 20
	s := newServer(t, cluster.Limits{HeldBytes: memory}, nil)
	addr := listen(t, s)
	for size := 64 << 10; size > 256; size /= 2 {
		for range 20 {
			if err := beginMessage(t, addr, size-1); err != nil {
				t.Fatal(err)
			}
		}
	}
	eventually(t, "the client has its share", func() bool { return s.heldBytes.Free() <= memory/2 })
	if expectServed(t, addr); s.heldBytes.Free() < memory/3 {
		t.Errorf("one client left only %d bytes", s.heldBytes.Free())
	}
}

func TestStalledClientsGiveBackWhatTheyHold(t *testing.T) {
	if clocktest.Run(t, TestStalledClientsGiveBackWhatTheyHold) {
		return
	}
	s := newServer(t, cluster.Limits{}, nil)
	s.stall = 300 * time.Millisecond
	addr := listen(t, s)
	eventually(t, "a message is begun", func() bool { return beginMessage(t, addr, 1000) == nil })
	for _, method := range []string{http.MethodPost, http.MethodGet} {
		conn, err := greedy("tcp", addr)
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		fmt.Fprintf(conn, "%s / HTTP/1.1\r\nHost: weft\r\nContent-Length: 1000\r\n\r\n{", method)
		conn.SetReadDeadline(time.Now().Add(time.Minute))
		if _, err := io.ReadAll(conn); err != nil && !errors.Is(err, syscall.ECONNRESET) {
			t.Fatalf("half a %s keeps its connection: %v", method, err)
		}
	}
	eventually(t, "all is free", func() bool {
		return s.heldBytes.Free() == s.limits.HeldBytes && s.sockets.Free() == s.limits.Connections
	})
}

func TestOneClientCannotTakeEveryConnection(t *testing.T) {
	if clocktest.Run(t, TestOneClientCannotTakeEveryConnection) {
		return
	}
	addr, opened := listen(t, newServer(t, cluster.Limits{Connections: 20}, nil)), 0
	for range 15 {
		if _, err := greedySocket(t, addr); err == nil {
			opened++
		}
	}
	if expectServed(t, addr); opened < 10 || opened > 11 {
		t.Errorf("one client opened %d connections of 20", opened)
	}
}

var largeReceipts = map[string]Send{"send": func(_ context.Context, _ []gjson.Result, done func(Result, error)) {
	done(raw(`"`+strings.Repeat("x", 1<<20)+`"`), nil)
}}

func TestReceiptsCountTowardsTheReplyLimit(t *testing.T) {
	s := newServer(t, cluster.Limits{ReplyBytes: 4 << 20}, largeReceipts)
	_, reply := post(s, "/", "["+strings.Repeat(request(1, "send", "")+",", 99)+request(1, "send", "")+"]")
	// The others have run too, so their error must not be one that says otherwise.
	if dropped := gjson.Get(reply, fmt.Sprintf("#(error.code==%d)#", Unknown)).Array(); len(dropped) != 97 || len(reply) > 4<<20 {
		t.Errorf("a reply of %d bytes, with %d receipts dropped", len(reply), len(dropped))
	}
}

const replyMemory = 16 << 20

// leaveRepliesUnread asks for far more than the server has room for, on eight sockets or more. It returns once some of that waits.
func leaveRepliesUnread(t *testing.T, stall time.Duration) (s *Server, addr string) {
	s = newServer(t, cluster.Limits{HeldBytes: replyMemory}, largeReceipts)
	s.stall = stall
	addr = listen(t, s)
	sockets := 0
	eventually(t, "replies wait", func() bool {
		conn, err := greedySocket(t, addr)
		for i := 0; i < 40 && err == nil; i++ {
			err = conn.WriteMessage(websocket.TextMessage, []byte(request(1, "send", "")))
		}
		sockets++
		return sockets >= 8 && s.heldReplyBytes.Free() < replyMemory
	})
	return s, addr
}

func expectRoomForReplies(t *testing.T, s *Server) {
	t.Helper()
	if free := s.heldReplyBytes.Free(); free < replyMemory/3 {
		t.Fatalf("one client left only %d bytes", free)
	}
}

// No time-out helps the other client, and none can hit it on a busy machine.
func TestRepliesThatNobodyReadsTakeOnlyTheirClientsShare(t *testing.T) {
	if clocktest.Run(t, TestRepliesThatNobodyReadsTakeOnlyTheirClientsShare) {
		return
	}
	s, addr := leaveRepliesUnread(t, time.Hour)
	expectServed(t, addr)
	expectRoomForReplies(t, s)
}

func TestRepliesThatNobodyReadsAreGivenUp(t *testing.T) {
	if clocktest.Run(t, TestRepliesThatNobodyReadsAreGivenUp) {
		return
	}
	s, _ := leaveRepliesUnread(t, time.Second)
	eventually(t, "all is free", func() bool {
		expectRoomForReplies(t, s)
		return s.heldReplyBytes.Free() == replyMemory && s.sockets.Free() == s.limits.Connections
	})
}

// Whatever is started at once competes for the cores with every other client's requests.
func TestABurstOfBatchesIsStartedAFewAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var starting atomic.Int64
		proceed := make(chan struct{})
		s := newServer(t, cluster.Limits{}, map[string]Send{"send": simpleSends["send"], "slow": func(_ context.Context, _ []gjson.Result, done func(Result, error)) {
			starting.Add(1)
			<-proceed
			done(raw("1"), nil)
		}})
		cores := runtime.GOMAXPROCS(0)
		for range 2 * cores {
			go post(s, "/", "["+strings.Repeat(request(1, "slow", "")+",", 9)+request(1, "slow", "")+"]")
		}
		if synctest.Wait(); starting.Load() > int64(cores) {
			t.Errorf("%d sends are being started", starting.Load())
		}
		if _, reply := post(s, "/?key=secret", "["+request(1, "send", "7")+"]"); gjson.Get(reply, "0.result").Int() != 7 {
			t.Errorf("another client got %s", reply)
		}
		close(proceed)
		if synctest.Wait(); starting.Load() != int64(20*cores) {
			t.Errorf("%d sends were started in the end", starting.Load())
		}
	})
}
