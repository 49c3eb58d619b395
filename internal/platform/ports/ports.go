// Package ports gives out loopback ports to networks that share a machine, such as dev networks and tests. No two holders get the same port.
package ports

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
	"sync"
	"sync/atomic"

	"weft.dev/weft/internal/model/cluster"
)

const (
	firstPort  = 10240
	blockSize  = 32
	portBlocks = (32768 - firstPort) / blockSize
	// A search starts at random in the lower blocks, so that a stopped network
	// is likely to find its ports unused. They end well below 16384, where some systems' ephemeral range begins.
	lowerBlocks = 128
)

// A Reservation holds ports for one network. The zero value holds none.
//
// A port from the kernel will not do: while its node is down, an outgoing
// connection may take it. So ports come from below the ephemeral range, in
// blocks, and a block is held by binding its first number for UDP. That leaves
// the TCP ports free for the nodes, and ends by itself with the holder's process.
type Reservation struct {
	held  map[int]net.PacketConn // by block
	spare []string
}

// Loopback returns the address of a port.
func Loopback(port int) string { return net.JoinHostPort("127.0.0.1", strconv.Itoa(port)) }

// IsFree reports whether nobody listens on the address.
func IsFree(addr string) bool {
	listener, err := net.Listen("tcp", addr)
	return err == nil && listener.Close() == nil
}

// Assign reserves the nodes' addresses. It fills in those that are empty, and
// replaces those that somebody else now has.
func (r *Reservation) Assign(nodes []cluster.Node) error {
	var lacking []*string
	for i := range nodes {
		n := &nodes[i]
		addrs := []*string{&n.Addr, &n.Ops}
		if n.Role == cluster.Gateway {
			addrs = append(addrs, &n.RPC)
		}
		for _, addr := range addrs {
			if !r.keep(*addr) {
				lacking = append(lacking, addr)
			}
		}
	}
	for _, addr := range lacking {
		var err error
		if *addr, err = r.Next(); err != nil {
			return err
		}
	}
	return nil
}

// Next reserves one more address.
func (r *Reservation) Next() (string, error) {
	start := rand.IntN(lowerBlocks)
	for i := 0; len(r.spare) == 0; i++ {
		if i == portBlocks {
			return "", errors.New("no free ports are left on this machine")
		}
		block := (start + i) % portBlocks
		if r.held[block] != nil || !r.hold(block) {
			continue
		}
		for offset := range blockSize {
			if addr := Loopback(firstPort + block*blockSize + offset); IsFree(addr) {
				r.spare = append(r.spare, addr)
			}
		}
	}
	addr := r.spare[0]
	r.spare = r.spare[1:]
	return addr, nil
}

// Keep reserves those of a node's addresses that are on loopback and that nobody has reserved.
func (r *Reservation) Keep(n cluster.Node) {
	for _, addr := range n.Addrs() {
		r.keep(addr)
	}
}

// Release gives up every port, but see KeepReleased.
func (r *Reservation) Release() {
	for block, conn := range r.held {
		if keepsReleased.Load() {
			released.Store(block, conn)
		} else {
			conn.Close()
		}
	}
	*r = Reservation{}
}

// KeepReleased has this process hold ports that are released, until a network asks for them by address.
// It is for tests: a stopped network's backup and cluster file still name its ports, so no other network may come to listen there.
func KeepReleased() { keepsReleased.Store(true) }

var (
	keepsReleased atomic.Bool
	released      sync.Map // like Reservation.held
)

// keep tries to reserve a given address.
func (r *Reservation) keep(addr string) bool {
	var port int
	if _, err := fmt.Sscanf(addr, "127.0.0.1:%d", &port); err != nil {
		return false
	}
	block := (port - firstPort) / blockSize
	if conn, ok := released.LoadAndDelete(block); ok {
		r.add(block, conn.(net.PacketConn))
	}
	return (port < firstPort || block >= portBlocks || r.held[block] != nil || r.hold(block)) && IsFree(addr)
}

func (r *Reservation) hold(block int) bool {
	conn, err := net.ListenPacket("udp", Loopback(firstPort+block*blockSize))
	if err == nil {
		r.add(block, conn)
	}
	return err == nil
}

func (r *Reservation) add(block int, conn net.PacketConn) {
	if r.held == nil {
		r.held = map[int]net.PacketConn{}
	}
	r.held[block] = conn
}
