package health

import (
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/peers"
)

func TestAFullDiskIsToldOnceWithWhatToMove(t *testing.T) {
	s := &survey{replies: map[string]*protocol.HealthReply{}}
	host := func(name, machine string, free, largest uint64) {
		s.members = append(s.members, &peers.Member{Node: cluster.Node{Name: name, Addr: machine + ":1"}})
		s.replies[name] = &protocol.HealthReply{
			DiskBytes: 100 << 30, FreeBytes: free << 30, DiskWarning: free < 20,
			Largest: []protocol.ContractSize{{Address: common.Address{byte(largest)}, Bytes: largest << 30}},
		}
	}
	host("host-0-0", "a", 10, 1)
	host("host-1-0", "a", 10, 7)
	host("host-2-0", "b", 50, 9)
	problems := s.fullDisks()
	if len(problems) != 1 || !strings.HasPrefix(problems[0].Text, "The disk of host-1-0 on a is 90% full, with 10 GiB left: its largest contract is 0x07") {
		t.Errorf("got %+v", problems)
	}
}
