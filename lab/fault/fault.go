// Package fault is a node's side of a fault test: links that can be cut, a disk
// that can fill, hang or lose power, and a clock that can be wrong.
//
// It is linked into weft-lab only, and does nothing unless the environment names a
// switchboard. The switchboard is a TCP server. Each connection to it
// begins with a line, "NODE TARGET". If TARGET is an address, the rest is passed
// on to there and back. If it is Control, the switchboard sends a Condition in
// JSON at once, and another whenever that changes.
package fault

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/platform/memo"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/sockets"
)

const (
	// Variable is the environment variable that holds the switchboard's address.
	Variable = "WEFT_SWITCHBOARD"
	// Control is the target of the connection on which a node hears its Condition.
	Control = "control"
)

// A Condition is what is wrong with a node's machine.
type Condition struct {
	ClockError     time.Duration
	Unsynchronised bool // what the kernel says of the clock
	DiskFull       bool
	// While WritesHang, no change of the disk returns, and no sync. While ReadsHang, no read of a file does.
	WritesHang, ReadsHang bool
	SyncsHang             bool          // the page cache still takes writes and serves reads
	SyncsTake             time.Duration // if it is set, each takes so much longer
	// If DiskBytes is set, the disk has that size, and TakenBytes of it are used by other things than the node's folder.
	DiskBytes, TakenBytes int64
	// Mine is the path of a file. The first node whose snapshot is read removes that file, and its disk hangs for good.
	Mine string
	// PowerOff ends the process, clears its machine's memory, and leaves on the disk what was synced and KeepPercent of the rest.
	PowerOff    bool
	KeepPercent int
}

// Attach puts a node's links, disk and clock in the hands of the switchboard that the environment names, if any.
func Attach(c *node.Config) error {
	switchboard := os.Getenv(Variable)
	if switchboard == "" {
		return nil
	}
	if c.Cluster.ChainID != cluster.DevChainID {
		return fmt.Errorf("%s: only a dev network takes faults", Variable)
	}
	m, err := connect(switchboard, c.Self.Name, c.Dir, c.Memo)
	if err != nil {
		return fmt.Errorf("%s: %w", Variable, err)
	}
	c.ClockSynchronised = func() bool { return !m.disk.condition.Load().Unsynchronised }
	c.FS, c.ClockError, c.Sockets = m.disk, m.ClockError, sockets.WithDial(sockets.TCP, m.Dial)
	return nil
}

// A Machine is what a node under test has in place of the real one.
type Machine struct {
	switchboard, name string
	memo              string // the node's file in the machine's memory, if it has one
	disk              *disk
	clockError        atomic.Int64
}

func connect(switchboard, name, dir, memo string) (*Machine, error) {
	d, err := newDisk(dir)
	if err != nil {
		return nil, err
	}
	m := &Machine{switchboard: switchboard, name: name, memo: memo, disk: d}
	conn, err := m.Dial(context.Background(), Control)
	if err != nil {
		return nil, err
	}
	conditions := json.NewDecoder(conn)
	if err := m.obey(conditions); err != nil {
		return nil, err
	}
	go func() {
		for m.obey(conditions) == nil {
		}
	}()
	return m, nil
}

func (m *Machine) obey(conditions *json.Decoder) error {
	var c Condition
	if err := conditions.Decode(&c); err != nil {
		return err
	}
	m.clockError.Store(int64(c.ClockError))
	m.disk.condition.Store(&c)
	if c.PowerOff {
		if err := m.disk.powerOff(c.KeepPercent); err != nil {
			panic(err)
		}
		_ = memo.Drop(m.memo) // gateways and lanes have none
		return syscall.Kill(os.Getpid(), syscall.SIGKILL)
	}
	return nil
}

// Dial connects to another node through the switchboard.
func (m *Machine) Dial(ctx context.Context, addr string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", m.switchboard)
	if err != nil {
		return nil, err
	}
	if _, err := fmt.Fprintln(conn, m.name, addr); err != nil {
		conn.Close()
		return nil, err
	}
	return conn, nil
}

// ClockError is how far the machine's wall clock is ahead.
func (m *Machine) ClockError() time.Duration { return time.Duration(m.clockError.Load()) }
