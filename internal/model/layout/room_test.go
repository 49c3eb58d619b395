package layout

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

const gib = 1 << 30

// withDisks has a machine of 1,000 GiB for each amount of free GiB, and on the first a host of each size in GiB.
func withDisks(free []uint64, sizes ...uint64) (*Layout, []cluster.Node) {
	var machines []cluster.Machine
	var nodes []cluster.Node
	disks, stores := map[string]protocol.Disk{}, map[entry.Group]uint64{9: 200 * gib}
	for i, left := range free {
		m := cluster.Machine{Name: cluster.MachineName(i + 1), Address: fmt.Sprint("a", i), Weights: map[cluster.Role]float64{cluster.Host: 1}}
		machines, disks[m.Name] = append(machines, m), protocol.Disk{Bytes: 1000 * gib, Free: left * gib}
	}
	machines[0].Weights[cluster.Host] = 100 // so that the number of its hosts is no reason for a shift
	for g, size := range sizes {
		stores[entry.Group(g)] = size * gib
		nodes = append(nodes, cluster.Node{Name: fmt.Sprint("host-", g), Role: cluster.Host, Group: entry.Group(g), Addr: fmt.Sprint("a0:", 7100+g)})
	}
	l := New(machines, nodes, nil, Ports{Base: 7100})
	l.Measure(disks, stores)
	return l, nodes
}

func TestAHostGoesWhereItHasRoom(t *testing.T) {
	large := cluster.Node{Role: cluster.Host, Group: 9}
	l, _ := withDisks([]uint64{250, 350, 450})
	for _, want := range []string{"a2", "a1"} { // first the disk that stays under 80%, and then the other that it fits on
		if n, err := l.Place(large); err != nil || n.Machine() != want {
			t.Errorf("it goes to %q, not %s: %v", n.Machine(), want, err)
		}
	}
	if _, err := l.Place(large); err == nil || !strings.Contains(err.Error(), "no room") {
		t.Errorf("a disk would be left without its reserve: %v", err)
	}
}

func TestABalanceTakesNoMoreHostsOffAFullDiskThanItMust(t *testing.T) {
	for name, c := range map[string]struct {
		free  []uint64
		want  []string
		stuck bool
	}{
		"full":                     {[]uint64{5, 900}, []string{"host-2 a1"}, false},
		"tight":                    {[]uint64{150, 900}, []string{"host-2 a1"}, false},
		"tight, and so is the new": {[]uint64{150, 210}, nil, false},
		"full, with little room":   {[]uint64{5, 200}, []string{"host-1 a1"}, false},
		"full, with no room":       {[]uint64{5, 5}, nil, true},
		"room":                     {[]uint64{250, 900}, nil, false},
	} {
		l, nodes := withDisks(c.free, 20, 100, 300)
		var got []string
		for _, shift := range l.Even(nodes) {
			got = append(got, shift.Name+" "+shift.To.Address)
		}
		if stuck := slices.ContainsFunc(nodes, l.LacksRoom); !slices.Equal(got, c.want) || stuck != c.stuck {
			t.Errorf("%s: got %v, and some still lack room: %v", name, got, stuck)
		}
	}
}
