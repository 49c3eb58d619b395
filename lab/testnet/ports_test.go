package testnet

import (
	"net"
	"net/netip"
	"testing"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/platform/ports"
)

func TestAStoppedNetworkKeepsItsPortsUntilItResumes(t *testing.T) {
	must := (&Net{T: t}).Must
	var running, resumed ports.Reservation
	nodes := []cluster.Node{{Role: cluster.Sequencer}}
	must(running.Assign(nodes))
	addr := nodes[0].Addr
	running.Release()

	block := ports.Loopback(int(netip.MustParseAddrPort(addr).Port()) &^ 31)
	if conn, err := net.ListenPacket("udp", block); err == nil { // as another process would reserve it
		conn.Close()
		t.Error("another network could take the stopped one's ports")
	}
	if must(resumed.Assign(nodes)); nodes[0].Addr != addr {
		t.Errorf("the node resumes at %s, not %s", nodes[0].Addr, addr)
	}
}
