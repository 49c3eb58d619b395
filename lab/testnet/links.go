package testnet

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net"
	"slices"
	"sync"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/lab/fault"
)

// Links is the switchboard: it carries every link between two nodes, and tells each node's machine its condition. Package fault has the protocol.
// A cut holds up bytes, and the end of a connection, until it is mended, as lost packets do.
type Links struct {
	listener net.Listener

	mu         sync.Mutex
	changed    *sync.Cond
	names      map[string]string // by address
	cuts       map[link]int      // by sender and receiver
	resets     map[link]int      // likewise
	blocks     map[link]int      // by caller and callee
	delays     map[string]time.Duration
	rates      map[link]int // in bytes a second, by caller and callee
	lines      map[string]*line
	conditions map[string]fault.Condition // has every node that has called
	closed     bool
}

type link struct{ from, to string }

// A line is a node's narrow connection to all others. Its links share the rate, in each direction.
type line struct {
	bytesPerSecond int
	busyUntil      [2]time.Time
}

// NewLinks returns a switchboard on loopback, which the caller closes.
func NewLinks() (*Links, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	l := &Links{
		listener: listener, names: map[string]string{}, cuts: map[link]int{}, resets: map[link]int{}, blocks: map[link]int{},
		delays: map[string]time.Duration{}, rates: map[link]int{}, lines: map[string]*line{}, conditions: map[string]fault.Condition{},
	}
	l.changed = sync.NewCond(&l.mu)
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go l.serve(conn)
		}
	}()
	return l, nil
}

// Variable is the setting in a node's environment that makes it take its faults from here.
func (l *Links) Variable() string { return fault.Variable + "=" + l.listener.Addr().String() }

// Close lets nothing more pass.
func (l *Links) Close() {
	l.listener.Close()
	l.change(func() { l.closed = true })
}

// Set changes the condition of some nodes' machines.
func (l *Links) Set(names []string, change func(*fault.Condition)) {
	l.change(func() {
		for _, name := range names {
			condition := l.conditions[name]
			change(&condition)
			l.conditions[name] = condition
		}
	})
}

// WasCalled reports whether a node has called. Those of a plain weft never do, and so take no faults.
func (l *Links) WasCalled() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.conditions) > 0
}

// Reset ends each connection on which some nodes send anything to others.
func (l *Links) Reset(from, to []string) (mend func()) { return l.hold(l.resets, from, to) }

// Throttle gives each of some nodes one narrow line for all its links.
func (l *Links) Throttle(names []string, bytesPerSecond int) (mend func()) {
	l.change(func() {
		for _, name := range names {
			l.lines[name] = &line{bytesPerSecond: bytesPerSecond}
		}
	})
	return func() {
		l.change(func() {
			maps.DeleteFunc(l.lines, func(name string, _ *line) bool { return slices.Contains(names, name) })
		})
	}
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

// Introduce says whose each address is.
func (l *Links) Introduce(nodes []cluster.Node) {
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

// await returns false if the switchboard is closed first. It calls holds with the lock.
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
		l.tellCondition(conn, caller)
		return
	}
	// The callee's name is looked up each time, since nodes connect before they are introduced.
	there := func() link { return link{caller, l.names[target]} }
	back := func() link { return link{l.names[target], caller} }
	if !l.admits(there, there) || !l.admits(back, there) {
		return
	}
	callee, err := net.Dial("tcp", target)
	if err != nil {
		return
	}
	l.mu.Lock()
	delay := l.delays[caller]
	l.mu.Unlock()
	go l.pass(callee, conn, delay, back, there)
	l.pass(narrowed{reader, func() int {
		l.mu.Lock()
		defer l.mu.Unlock()
		return l.rates[there()]
	}}, callee, delay, there, there)
}

func (l *Links) tellCondition(conn net.Conn, name string) {
	var told fault.Condition
	l.Set([]string{name}, func(c *fault.Condition) { told = *c })
	hasChanged := func() bool {
		before := told
		told = l.conditions[name]
		return told != before
	}
	for json.NewEncoder(conn).Encode(told) == nil && l.await(hasChanged) {
	}
}

// admits waits until bytes may go one way of a call, and reports false if the connection must end. It calls both with the lock.
func (l *Links) admits(way, call func() link) bool {
	var isReset bool
	return l.await(func() bool {
		isReset = l.resets[way()] > 0
		return isReset || l.cuts[way()] == 0 && l.blocks[call()] == 0
	}) && !isReset
}

// crossing returns how long some bytes take over the lines of their two nodes.
func (l *Links) crossing(way func() link, bytes int) (took time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Now()
	for direction, name := range []string{way().from, way().to} {
		if line := l.lines[name]; line != nil {
			took = max(took, line.busyUntil[direction].Sub(now)) + time.Duration(bytes)*time.Second/time.Duration(line.bytesPerSecond)
			line.busyUntil[direction] = now.Add(took)
		}
	}
	return took
}

// pass carries one way of a call.
func (l *Links) pass(from io.Reader, to net.Conn, delay time.Duration, way, call func() link) {
	defer to.Close()
	if delay > 0 {
		late := delayed(from, delay)
		defer late.Close()
		from = late
	}
	for buffer := make([]byte, 32<<10); ; {
		size, err := from.Read(buffer)
		time.Sleep(l.crossing(way, size))
		if !l.admits(way, call) || err != nil {
			return
		}
		if _, err := to.Write(buffer[:size]); err != nil {
			return
		}
	}
}

// delayed gives each piece of a stream some time after it came, with many on the way at once.
func delayed(from io.Reader, delay time.Duration) io.ReadCloser {
	type packet struct {
		due  time.Time
		data []byte
	}
	packets := make(chan packet, 1024)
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
	reader, writer := io.Pipe()
	go func() {
		defer writer.Close()
		for p := range packets {
			time.Sleep(time.Until(p.due))
			_, _ = writer.Write(p.data) // it fails only once the reader has gone
		}
	}()
	return reader
}
