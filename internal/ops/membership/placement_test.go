package membership

import (
	"io"
	"strings"
	"testing"

	"weft.dev/weft/internal/model/cluster"
)

func TestANodeGetsItsMachinesZoneAndNoReplicaBesideIt(t *testing.T) {
	host := func(name, machine, zone string) cluster.Node {
		return cluster.Node{Name: name, Role: cluster.Host, Addr: machine + ":1", Zone: zone}
	}
	listed := []cluster.Node{
		host("h0", "a1", "a"), host("h1", "b1", "b"), host("h2", "c1", "c"),
		{Name: "relay", Role: cluster.Relay, Addr: "a2:1", Zone: "a"},
	}
	archive := host("archive", "a1", "")
	archive.Archive = true
	for name, c := range map[string]struct {
		added            []cluster.Node
		leaving          string
		share            bool
		zone, refusalHas string
	}{
		"a known machine":          {added: []cluster.Node{host("h3", "A2", "")}, leaving: "h2", zone: "a"},
		"a spare machine":          {added: []cluster.Node{host("h3", "c2", "")}, leaving: "h2", zone: "c"},
		"a new machine":            {added: []cluster.Node{host("h3", "d1", "")}, leaving: "h2"},
		"a new machine in a zone":  {added: []cluster.Node{host("h3", "d1", "d")}, leaving: "h2", zone: "d"},
		"the old node's machine":   {added: []cluster.Node{host("h3", "c1", "")}, leaving: "h2", zone: "c"},
		"the same name elsewhere":  {added: []cluster.Node{host("h2", "a2", "")}, leaving: "h2", zone: "a"},
		"a correction":             {added: []cluster.Node{host("h2", "c1", "d")}, leaving: "h2", zone: "d"},
		"an archive host":          {added: []cluster.Node{archive}, zone: "a"},
		"leave to share":           {added: []cluster.Node{host("h3", "a1", "")}, share: true, zone: "a"},
		"a false zone":             {added: []cluster.Node{host("h3", "a2", "c")}, leaving: "h2", refusalHas: "in zone a"},
		"another spelling":         {added: []cluster.Node{host("h3", "d1", "A")}, refusalHas: "spells the zone A as a"},
		"a sibling's machine":      {added: []cluster.Node{host("h3", "a1", "")}, leaving: "h2", refusalHas: "h0 and h3"},
		"several on a new machine": {added: []cluster.Node{host("h3", "d1", ""), host("h4", "d1", "")}, refusalHas: "h3 and h4"},
	} {
		e := &Editor{File: &cluster.File{Nodes: listed, Machines: []cluster.Machine{{Name: "m1", Address: "c2", Zone: "c"}}}, out: io.Discard, ShareMachines: c.share}
		err := e.place(c.added, c.leaving)
		if c.refusalHas != "" && (err == nil || !strings.Contains(err.Error(), c.refusalHas)) {
			t.Errorf("%s: got %v, want a refusal", name, err)
		} else if c.refusalHas == "" && (err != nil || c.added[0].Zone != c.zone) {
			t.Errorf("%s: got the zone %q and %v, want %q", name, c.added[0].Zone, err, c.zone)
		}
	}
}
