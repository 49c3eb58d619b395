package machine

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/certs"
)

// After a power cut, each sequencer goes through the old orders again as it replays its log.
func TestARestartThatASequencerReplaysIsNoOrder(t *testing.T) {
	a := new(agent)
	for i, orders := range []*protocol.Assignment{
		{Fleet: 1}, {Fleet: 2, Restart: 1}, {Fleet: 3, Restart: 1, Current: true}, {Fleet: 1}, {Fleet: 4, Restart: 2},
	} {
		a.take(nil, orders, 0)
		if restarts := a.orders != nil && a.orders.Restart > a.restarted; restarts != (orders.Restart == 2) {
			t.Fatalf("after answer %d, a restart is due: %v", i, restarts)
		}
	}
}

func TestAMachineIsKnownByItsKeyWhicheverFileItHas(t *testing.T) {
	file := &cluster.File{Machines: []cluster.Machine{{Name: "m1", Address: "a"}, {Name: "m2", Address: "b"}}}
	for _, c := range []struct{ address, keys, want string }{
		{"a", "m1", "m1"},
		{"c", "m3", "m3"},       // it has joined since
		{"b", "m10 m2", "m10"},  // it has been removed, and has joined again
		{"a", "m1 m2 m3", "m1"}, // the operator's folder
		{"c", "m1 m2 m3", ""},
		{"c", "", ""},
	} {
		dir := t.TempDir()
		for _, name := range strings.Fields(c.keys) {
			for _, file := range certs.MachineFiles(name) {
				if err := os.WriteFile(filepath.Join(dir, file), nil, 0o600); err != nil {
					t.Fatal(err)
				}
			}
		}
		if self, isKnown := identify(file, c.address, certs.MachinesIn(dir)); self.Name != c.want || isKnown != (c.want != "") {
			t.Errorf("with the keys %q, the machine %s is %q", c.keys, c.address, self.Name)
		}
	}
}
