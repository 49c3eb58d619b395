package sequencer

import (
	"bytes"
	"context"
	"net"
	"sync"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/limits"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/platform/wait"
)

const detourDialTimeout = 2 * time.Second

// detours are the connections that this sequencer carries: at most one for each gateway and other sequencer.
type detours struct {
	network *peers.Network
	open    sync.Map // of *detour, by detourEnds
}

type detourEnds struct{ gateway, sequencer string }

type detour struct {
	net.Conn
	id    uint64
	close context.CancelFunc

	reading wait.Mutex
	buffer  []byte
}

func (s *sequencer) serveDetours() {
	protocol.Detour.Handle(s.Env.Server, (&detours{network: s.Env.Network}).serve)
}

func (all *detours) serve(connection context.Context, request *protocol.DetourRequest) (reply *protocol.DetourReply, err error) {
	ends, reply := detourEnds{rpc.CallerName(connection), request.To}, new(protocol.DetourReply)
	if request.Step == protocol.DetourOpen {
		return reply, all.dial(connection, ends, request.Connection)
	}
	found, _ := all.open.Load(ends)
	switch d, _ := found.(*detour); {
	case d == nil || d.id != request.Connection:
		err = net.ErrClosed
	case request.Step == protocol.DetourWrite:
		_, err = d.Write(request.Bytes)
	case request.Step == protocol.DetourRead:
		reply.Bytes, err = d.read()
	default:
		d.close()
	}
	return reply, err
}

// dial opens a detour that ends with the gateway's connection at the latest.
func (all *detours) dial(connection context.Context, ends detourEnds, id uint64) error {
	to := all.network.Member(ends.sequencer)
	if to == nil || to.Role != cluster.Sequencer {
		return rpc.Errorf(rpc.Denied, "%s is no sequencer", ends.sequencer)
	}
	dialing, cancel := context.WithTimeout(connection, detourDialTimeout)
	defer cancel()
	conn, err := all.network.Sockets().Dial(dialing, to.Addr)
	if err != nil {
		return err
	}
	life, end := context.WithCancel(connection)
	d := &detour{Conn: conn, id: id, close: end, buffer: make([]byte, limits.PieceBytes)}
	if earlier, was := all.open.Swap(ends, d); was {
		earlier.(*detour).close()
	}
	context.AfterFunc(life, func() {
		all.open.CompareAndDelete(ends, d)
		conn.Close()
	})
	return nil
}

func (d *detour) read() ([]byte, error) {
	d.reading.Lock()
	defer d.reading.Unlock()
	n, err := d.Read(d.buffer)
	return bytes.Clone(d.buffer[:n]), err
}
