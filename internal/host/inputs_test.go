package host_test

import (
	"testing"

	"weft.dev/weft/internal/cluster"
	"weft.dev/weft/internal/entry"
	"weft.dev/weft/internal/host/hosttest"
)

func TestGroupsThatCannotHearEachOtherStillCountEveryEntry(t *testing.T) {
	r := hosttest.New(t, 2, longRetention)
	r.Run(100)
	for _, n := range r.File.WithRole(cluster.Host) {
		for _, m := range r.Env(n.Name).Network.Hosts(entry.Group(1) - n.Group) {
			m.Peer.Close()
		}
	}
	r.Run(300)
	r.Check() // each group has counted every entry once, those that the other led too
}
