package testnet

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/lab/fault"
)

// Links is a switchboard (see package fault). A cut holds up bytes until it is mended, as lost packets do.
type Links struct {
	listener net.Listener

	mu      sync.Mutex
	changed *sync.Cond
	names   map[string]string // by address
	cuts    map[link]int      // by sender and receiver
	blocks  map[link]int      // by caller and callee
	delays  map[string]time.Duration
	rates   map[link]int // in bytes a second, by caller and callee
	closed  bool
}

type link struct{ from, to string }

func newLinks(t *testing.T) *Links {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	l := &Links{listener: listener, names: map[string]string{}, cuts: map[link]int{}, blocks: map[link]int{}, delays: map[string]time.Duration{}, rates: map[link]int{}}
	l.changed = sync.NewCond(&l.mu)
	t.Cleanup(func() {
		listener.Close()
		l.change(func() { l.closed = true })
	})
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go l.serve(conn)
		}
	}()
	return l
}

// Cut holds up what some nodes send to others, whoever made the connection.
func (l *Links) Cut(from, to []string) (mend func()) { return l.hold(l.cuts, from, to) }

// Part cuts both ways.
func (l *Links) Part(some, others []string) (mend func()) {
	there, back := l.Cut(some, others), l.Cut(others, some)
	return func() { there(); back() }
}

// Block holds up both ways of the connections that some nodes make to others, as a firewall may.
func (l *Links) Block(callers, callees []string) (mend func()) {
	return l.hold(l.blocks, callers, callees)
}

// Narrow limits each connection that some nodes make to others, from now on, in what the caller sends.
func (l *Links) Narrow(callers, callees []string, bytesPerSecond int) {
	l.change(func() {
		for _, x := range callers {
			for _, y := range callees {
				l.rates[link{x, y}] = bytesPerSecond
			}
		}
	})
}

// Delay holds up each way of the connections that a node makes from now on.
func (l *Links) Delay(caller string, delay time.Duration) {
	l.change(func() { l.delays[caller] = delay })
}

// A narrowed reader gives bytes in packets, and no faster than its rate, unless that is 0.
type narrowed struct {
	io.Reader
	rate func() int
}

func (r narrowed) Read(b []byte) (int, error) {
	rate := r.rate()
	if rate == 0 {
		return r.Reader.Read(b)
	}
	size, err := r.Reader.Read(b[:min(len(b), 4<<10)])
	time.Sleep(time.Duration(size) * time.Second / time.Duration(rate))
	return size, err
}

func (l *Links) hold(counts map[link]int, from, to []string) (mend func()) {
	add := func(n int) {
		l.change(func() {
			for _, x := range from {
				for _, y := range to {
					counts[link{x, y}] += n
				}
			}
		})
	}
	add(1)
	return sync.OnceFunc(func() { add(-1) })
}

func (l *Links) introduce(nodes []cluster.Node) {
	l.change(func() {
		for _, n := range nodes {
			l.names[n.Addr] = n.Name
		}
	})
}

func (l *Links) change(f func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	f()
	l.changed.Broadcast()
}

// await returns false if the test has ended first. It calls holds with the lock.
func (l *Links) await(holds func() bool) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	for !l.closed && !holds() {
		l.changed.Wait()
	}
	return !l.closed
}

func (l *Links) serve(conn net.Conn) {
	defer conn.Close()
	reader := bufio.NewReader(conn)
	var caller, target string
	if _, err := fmt.Fscanln(reader, &caller, &target); err != nil {
		return
	}
	if target == fault.Control {
		_ = json.NewEncoder(conn).Encode(fault.Condition{})
		_, _ = io.Copy(io.Discard, reader)
		return
	}
	// The callee's name is looked up each time, since nodes connect before they are introduced.
	unblocked := func() bool { return l.blocks[link{caller, l.names[target]}] == 0 }
	there := func() bool { return unblocked() && l.cuts[link{caller, l.names[target]}] == 0 }
	back := func() bool { return unblocked() && l.cuts[link{l.names[target], caller}] == 0 }
	var delay time.Duration
	if !l.await(func() bool { delay = l.delays[caller]; return there() && back() }) {
		return
	}
	callee, err := net.Dial("tcp", target)
	if err != nil {
		return
	}
	go l.pass(callee, conn, delay, back)
	l.pass(narrowed{reader, func() int {
		l.mu.Lock()
		defer l.mu.Unlock()
		return l.rates[link{caller, l.names[target]}]
	}}, callee, delay, there)
}

func (l *Links) pass(from io.Reader, to net.Conn, delay time.Duration, open func() bool) {
	type packet struct {
		due  time.Time
		data []byte
	}
	onTheWay := 0
	if delay > 0 {
		onTheWay = 1024
	}
	packets := make(chan packet, onTheWay)
	go func() {
		defer close(packets)
		for buffer := make([]byte, 32<<10); ; {
			size, err := from.Read(buffer)
			if err != nil {
				return
			}
			packets <- packet{time.Now().Add(delay), slices.Clone(buffer[:size])}
		}
	}()
	for p := range packets {
		if time.Sleep(time.Until(p.due)); l.await(open) {
			_, _ = to.Write(p.data) // the other direction notices an error
		}
	}
	l.await(open) // the end of a connection is held up too
	to.Close()
}
