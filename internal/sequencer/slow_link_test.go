package sequencer

import (
	"context"
	"net"
	"testing"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/lab/known"
)

// A slowConn writes a megabyte a second.
type slowConn struct{ net.Conn }

func (c slowConn) Write(b []byte) (int, error) {
	time.Sleep(time.Duration(len(b)) * time.Microsecond)
	return c.Conn.Write(b)
}

func TestALargeRecordIsSavedOverSlowLinks(t *testing.T) {
	known.Bug(t, 172)
	dial := rpc.Dial
	t.Cleanup(func() { rpc.Dial = dial })
	rpc.Dial = func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := dial(ctx, addr)
		if err != nil {
			return nil, err
		}
		return slowConn{conn}, nil
	}
	c := nodetest.New(t, cluster.Shape{Sequencers: 3, Gateways: 1})
	c.StartAll(cluster.Sequencer, Run)
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	request := &protocol.SubmitRequest{Gateway: "gateway-0", Settled: []entry.Settlement{{Inputs: make([]byte, 1<<20)}}}
	if _, _, err := peers.AskLeader(ctx, c.Dial("gateway-0"), protocol.Submit, request); err != nil {
		t.Errorf("a record that takes a second on each link: %v", err)
	}
}
