package peers

import (
	"context"
	"math/rand/v2"
	"net"
	"slices"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/rpc"
)

// A gateway that can't reach a sequencer calls it by way of another, in case it leads. Hails never take a detour,
// so the lead still goes to a sequencer that most gateways reach themselves, and an answered hail ends the detour.
const (
	// detourAfter leaves the lead time to move, which is the better cure.
	detourAfter = 4 * time.Second
	// A write on a detour carries up to detourPieces of TLS's records.
	detourPieces     = 32
	detourPieceBytes = 32 << 10
)

// asLeader returns the connection for calls that only a leader answers.
func (m *Member) asLeader() *rpc.Peer {
	if detour := m.detour.Load(); detour != nil {
		return detour
	}
	return m.Peer
}

func (m *Member) setDetour(detour *rpc.Peer) {
	if earlier := m.detour.Swap(detour); earlier != nil {
		earlier.Close()
	}
}

// seekDetour checks a sequencer's detour, or else tries one more way to it.
func (n *Network) seekDetour(ctx context.Context, m *Member) {
	if m.seeksDetour.Swap(true) {
		return
	}
	defer m.seeksDetour.Store(false)
	if detour := m.detour.Load(); detour != nil && isAnswering(ctx, detour) {
		return
	}
	m.setDetour(nil)
	ways := slices.DeleteFunc(slices.Clone(n.WithRole(cluster.Sequencer)), func(via *Member) bool {
		_, hasAnswered := via.Report()
		return via == m || !hasAnswered
	})
	if len(ways) == 0 {
		return
	}
	via := ways[rand.IntN(len(ways))]
	detour := m.Peer.Over(func(ctx context.Context) (net.Conn, error) { return dialDetour(ctx, via.Peer, m.Name) })
	if isAnswering(ctx, detour) {
		m.setDetour(detour)
	} else {
		detour.Close()
	}
}

func isAnswering(ctx context.Context, peer *rpc.Peer) bool {
	_, err := rpc.Wait(ctx, func(done func(*protocol.None, error)) { peer.Ping(func(err error) { done(nil, err) }) })
	return err == nil
}

func dialDetour(ctx context.Context, via *rpc.Peer, to string) (net.Conn, error) {
	id := rand.Uint64()
	do := func(ctx context.Context, step protocol.DetourStep, bytes []byte) (*protocol.DetourReply, error) {
		return protocol.Detour.Call(ctx, via, &protocol.DetourRequest{To: to, Connection: id, Step: step, Bytes: bytes})
	}
	if _, err := do(ctx, protocol.DetourOpen, nil); err != nil {
		return nil, err
	}
	near, far := net.Pipe()
	life, end := context.WithCancel(context.Background())
	context.AfterFunc(life, func() {
		far.Close()
		_, _ = do(context.Background(), protocol.DetourClose, nil) // or else it has ended with the connection
	})
	written := make(chan []byte, detourPieces)
	go func() {
		defer close(written)
		defer end()
		buffer := make([]byte, detourPieceBytes)
		for n, err := far.Read(buffer); err == nil; n, err = far.Read(buffer) {
			written <- slices.Clone(buffer[:n])
		}
	}()
	go func() {
		for bytes := range written {
			for range len(written) {
				bytes = append(bytes, <-written...)
			}
			if life.Err() != nil {
				continue
			}
			if _, err := do(life, protocol.DetourWrite, bytes); err != nil {
				end()
			}
		}
	}()
	go func() {
		defer end()
		for reply, err := do(life, protocol.DetourRead, nil); err == nil; reply, err = do(life, protocol.DetourRead, nil) {
			if _, err := far.Write(reply.Bytes); err != nil {
				return
			}
		}
	}()
	return near, nil
}
