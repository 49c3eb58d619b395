package chaos

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"sync"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/lab/fault"
)

// A switchboard is a proxy on every link between two nodes; package fault has its protocol.
//
// A cut holds up the bytes of one direction, and the end of the connection too,
// as lost packets do. So what was sent into a partition arrives late, after it.
type switchboard struct {
	listener net.Listener

	mu         sync.Mutex
	changed    *sync.Cond
	names      map[string]string // by address
	cuts       map[link]int
	conditions map[string]fault.Condition
	closed     bool
	called     bool // a node has asked for its condition
}

type link struct{ from, to string }

func newSwitchboard() (*switchboard, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	s := &switchboard{listener: listener, names: map[string]string{}, cuts: map[link]int{}, conditions: map[string]fault.Condition{}}
	s.changed = sync.NewCond(&s.mu)
	go func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			go s.serve(conn)
		}
	}()
	return s, nil
}

func (s *switchboard) change(f func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	f()
	s.changed.Broadcast()
}

// introduce tells whose each address is.
func (s *switchboard) introduce(nodes []cluster.Node) {
	s.change(func() {
		for _, n := range nodes {
			s.names[n.Addr] = n.Name
		}
	})
}

func (s *switchboard) wasCalled() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.called
}

func (s *switchboard) close() {
	s.listener.Close()
	s.change(func() { s.closed = true })
}

// await returns true once a condition holds, or false if the switchboard closes first.
func (s *switchboard) await(holds func() bool) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	for !s.closed && !holds() {
		s.changed.Wait()
	}
	return !s.closed
}

// cut stops what some nodes send to others, and returns the function that mends that.
func (s *switchboard) cut(from, to []string) (mend func()) {
	add := func(n int) {
		s.change(func() {
			for _, a := range from {
				for _, b := range to {
					s.cuts[link{a, b}] += n
				}
			}
		})
	}
	add(1)
	return func() { add(-1) }
}

// part cuts both ways.
func (s *switchboard) part(a, b []string) (mend func()) {
	there, back := s.cut(a, b), s.cut(b, a)
	return func() { there(); back() }
}

// set changes the condition of some nodes' machines.
func (s *switchboard) set(names []string, change func(*fault.Condition)) {
	s.change(func() {
		for _, name := range names {
			c := s.conditions[name]
			change(&c)
			s.conditions[name] = c
		}
	})
}

func (s *switchboard) serve(conn net.Conn) {
	defer conn.Close()
	reader := bufio.NewReader(conn)
	var caller, target string
	if _, err := fmt.Fscanln(reader, &caller, &target); err != nil {
		return
	}
	if target == fault.Control {
		s.control(conn, caller)
		return
	}
	there, back := s.passable(caller, target)
	if !s.await(func() bool { return there() && back() }) {
		return
	}
	callee, err := net.Dial("tcp", target)
	if err != nil {
		return
	}
	go s.pass(callee, conn, back)
	s.pass(reader, callee, there)
}

// passable returns whether each direction of a connection is open. They need the lock.
func (s *switchboard) passable(caller, addr string) (there, back func() bool) {
	return func() bool { return s.cuts[link{caller, s.names[addr]}] == 0 },
		func() bool { return s.cuts[link{s.names[addr], caller}] == 0 }
}

func (s *switchboard) pass(from io.Reader, to net.Conn, open func() bool) {
	defer to.Close()
	buffer := make([]byte, 32<<10)
	for {
		n, err := from.Read(buffer)
		if !s.await(open) || err != nil {
			return
		}
		if _, err := to.Write(buffer[:n]); err != nil {
			return
		}
	}
}

func (s *switchboard) control(conn net.Conn, name string) {
	s.change(func() { s.called = true })
	var told *fault.Condition
	for s.await(func() bool {
		c := s.conditions[name]
		if told != nil && *told == c {
			return false
		}
		told = &c
		return true
	}) && json.NewEncoder(conn).Encode(told) == nil {
	}
}
