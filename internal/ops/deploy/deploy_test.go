package deploy

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/layout"
	"weft.dev/weft/internal/platform/certs"
)

func place(list string, shape cluster.Shape) (*cluster.File, error) {
	machines, err := ParseMachines(list)
	if err != nil {
		return nil, err
	}
	nodes, err := Place(machines, shape, layout.Ports{Base: 7100, RPC: 8545})
	return &cluster.File{ChainID: 1, Groups: shape.Groups, RetentionSeconds: 1, Nodes: nodes, Machines: machines}, err
}

func TestReplicasSpreadOverZonesAndLoadFollowsWeight(t *testing.T) {
	list := ""
	for _, zone := range []string{"a", "b", "c"} {
		list += fmt.Sprintf("%[1]s1 zone=%[1]s host\n%[1]s2 zone=%[1]s host=3\n%[1]s3 zone=%[1]s sequencer gateway # no hosts\n", zone)
	}
	file, err := place(list, cluster.Shape{Sequencers: 3, Gateways: 6, Groups: 400, Replicas: 3})
	if err != nil || file.Validate() != nil {
		t.Fatal(err, file.Validate())
	}
	seen := map[string]bool{}
	for _, n := range file.Nodes {
		team := fmt.Sprint(n.Role, n.Group, n.Zone)
		if seen[team] && n.Role != cluster.Gateway {
			t.Errorf("%s shares zone %s with its replica", n.Name, n.Zone)
		}
		seen[team] = true
	}
	for machine, nodes := range ByMachine(file.Nodes) {
		if want := map[byte]int{'1': 100, '2': 300, '3': 3}[machine[1]]; len(nodes) != want {
			t.Errorf("%s has %d nodes, want %d", machine, len(nodes), want)
		}
	}
}

func TestHistoryGoesWhereItDisturbsLeast(t *testing.T) {
	for list, want := range map[string]string{
		"s sequencer host\ng gateway host\na host\nb host\nc host": "a b c", // a list that does not know the role
		"s sequencer\ng gateway host\na host\nb host\nh history":   "h",
		"a\nb\nc": "c b a",
	} {
		machines, err := ParseMachines(list)
		if err != nil {
			t.Fatal(err)
		}
		nodes, err := Place(machines, cluster.Shape{Sequencers: 1, Gateways: 1, Groups: 5, Replicas: 3, History: HistoryNodes(machines)}, layout.Ports{Base: 7100, RPC: 8545})
		var got []string
		for _, n := range (&cluster.File{Nodes: nodes}).WithRole(cluster.History) {
			got = append(got, n.Machine())
		}
		if len(got) != len(strings.Fields(want)) || slices.ContainsFunc(got, func(m string) bool { return !strings.Contains(want, m) }) {
			t.Errorf("%q has history on %v, %v; want %s", list, got, err, want)
		}
	}
}

func TestEachZoneGetsAForerunnerOnAMachineThatTakesOne(t *testing.T) {
	for list, want := range map[string]int{
		"a1 zone=a\na2 zone=a\nb1 zone=b\nb2 zone=b\nc1 zone=c\nd1 zone=d": 4,
		"a\nb\nc\nd\ne":            3,
		"a\nb host":                1,
		"a sequencer gateway host": 0,
	} {
		machines, err := ParseMachines(list)
		if err != nil {
			t.Fatal(err)
		}
		file, err := place(list, cluster.Shape{Sequencers: 1, Gateways: 1, Groups: 1, Replicas: 1, Forerunners: Forerunners(machines)})
		apart := map[string]bool{}
		for _, n := range file.WithRole(cluster.Forerunner) {
			apart[cmp.Or(n.Zone, n.Machine())] = true
		}
		if err != nil || len(apart) != want || file.Shape().Forerunners != want {
			t.Errorf("%q has the forerunners %v (%v), want %d apart", list, file.WithRole(cluster.Forerunner), err, want)
		}
	}
}

func TestLanesFollowTheListOrElseItsLength(t *testing.T) {
	for _, c := range []struct {
		named, plain, hostsOnly, want int
	}{{0, 11, 0, 0}, {0, 12, 0, 1}, {0, 60, 0, 3}, {2, 3, 0, 2}, {1, 60, 0, 1}, {0, 0, 60, 0}, {0, 2, 60, 2}} {
		var list strings.Builder
		for i, roles := range slices.Concat(slices.Repeat([]string{"lane"}, c.named), slices.Repeat([]string{""}, c.plain), slices.Repeat([]string{"host"}, c.hostsOnly)) {
			fmt.Fprintf(&list, "m%d %s\n", i, roles)
		}
		machines, err := ParseMachines(list.String())
		if got := Lanes(machines); err != nil || got != c.want {
			t.Errorf("%+v: %d lanes (%v)", c, got, err)
		}
	}
}

func TestEveryRoleOutlastsAZone(t *testing.T) {
	for name, list := range map[string]string{
		"the guide's": "a1 zone=a sequencer relay\nb1 zone=b sequencer relay\nc1 zone=c sequencer relay\n" +
			"a2 zone=a sequencer gateway host\nb2 zone=b sequencer gateway host\nc2 zone=c host\nc3 zone=c host=2",
		"uneven zones": "a1 zone=a\na2 zone=a\nb1 zone=b\nb2 zone=b\nc1 zone=c\nc2 zone=c\nc3 zone=c\nc4 zone=c\nc5 zone=c",
		"large weights": "a1 zone=a\na2 zone=a gateway=9 relay=9 lane=9 host=9 history=9\na3 zone=a sequencer=9 history=9\n" +
			"b1 zone=b\nb2 zone=b\nc1 zone=c",
	} {
		machines, err := ParseMachines(list)
		if err != nil {
			t.Fatal(err)
		}
		shape := cluster.Shape{Sequencers: 5, Relays: 3, Gateways: 2, Groups: 32, Replicas: 3, History: HistoryNodes(machines)}
		if machines[0].Weights[cluster.Lane] > 0 {
			shape.Lanes = 2
		}
		nodes, err := Place(machines, shape, layout.Ports{Base: 7100, RPC: 8545})
		if weak := cluster.WeakZones(nodes, false); err != nil || len(weak) > 0 {
			t.Errorf("%s: %v, %v", name, weak, err)
		}
		seen := map[string]bool{}
		for _, n := range nodes {
			place := fmt.Sprint(n.Role, n.Group, n.Zone)
			if seen[place] && n.Role != cluster.Sequencer { // the only team with more nodes than zones
				t.Errorf("%s: %s is the second of its kind in zone %s", name, n.Name, n.Zone)
			}
			seen[place] = true
		}
	}
}

func TestRefusals(t *testing.T) {
	for list, want := range map[string]string{
		"a\nb host=100":   "no machine is left for host-0-2",
		"a host\nb host":  "no machine is left for sequencer-0",
		"a\na":            "line 2: a is listed twice",
		"a eu":            "neither zone=ZONE nor",
		"a host=0":        "above 0",
		"../a\nb\nc\nd\n": "neither a host name",
	} {
		if _, err := place(list, cluster.Shape{Sequencers: 1, Gateways: 1, Groups: 1, Replicas: 3}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %q", list, err, want)
		}
	}
}

func TestEachMachineGetsOnlyItsOwnKeys(t *testing.T) {
	file, err := place("a\nb\nc", cluster.Shape{Sequencers: 3, Gateways: 1, Groups: 2, Replicas: 3})
	if err != nil {
		t.Fatal(err)
	}
	dir := t.TempDir()
	if err := Write(dir, file); err != nil {
		t.Fatal(err)
	}
	for machine, nodes := range ByMachine(file.Nodes) {
		home := filepath.Join(dir, "machines", machine)
		if keys, _ := filepath.Glob(filepath.Join(home, "certs", "*.key")); len(keys) != len(nodes)+1 { // and the machine's own
			t.Errorf("%s has %d nodes and the keys %v", machine, len(nodes), keys)
		}
		self, _ := file.MachineAt(machine)
		if _, err := certs.AsAgent(filepath.Join(home, "certs"), self); err != nil {
			t.Errorf("the further key of %s is not its own: %v", machine, err)
		}
		if target, _ := os.ReadFile(filepath.Join(home, "systemd", "weft.target")); !strings.Contains(string(target), "Wants=weft.service") {
			t.Errorf("%s would not run weft up:\n%s", machine, target)
		}
		target, _ := os.ReadFile(filepath.Join(home, "systemd", "weft.service"))
		for _, n := range nodes {
			if _, err := certs.Load(filepath.Join(home, "certs"), n.Name, n.Role); err != nil || !strings.Contains(string(target), "--machine "+machine+" ") {
				t.Errorf("%s could not start: %v\n%s", n.Name, err, target)
			}
		}
	}
	if Write(dir, file) == nil {
		t.Error("a network's files were overwritten")
	}
}

// A network of the first release lists no machines.
func TestAMachineThatIsNotListedGetsAUnitAndAKeyForEachNode(t *testing.T) {
	file, _ := place("a\nb", cluster.Shape{Sequencers: 1, Gateways: 1, Groups: 2, Replicas: 2})
	dir := t.TempDir()
	file.Machines = nil
	if err := Write(dir, file); err != nil {
		t.Fatal(err)
	}
	for machine, nodes := range ByMachine(file.Nodes) {
		home := filepath.Join(dir, "machines", machine)
		if keys, _ := filepath.Glob(filepath.Join(home, "certs", "*.key")); len(keys) != len(nodes) {
			t.Errorf("%s has %d nodes and the keys %v", machine, len(nodes), keys)
		}
		target, _ := os.ReadFile(filepath.Join(home, "systemd", "weft.target"))
		_, noUnit := os.Stat(filepath.Join(home, "systemd", "weft@.service"))
		for _, n := range nodes {
			if _, err := certs.Load(filepath.Join(home, "certs"), n.Name, n.Role); err != nil || noUnit != nil || !strings.Contains(string(target), "Wants=weft@"+n.Name+".service") {
				t.Errorf("%s could not start: %v, %v\n%s", n.Name, err, noUnit, target)
			}
		}
	}
}

func TestACopyOfTheOperatorsFolderCanCertifyANodeOnALaterMachine(t *testing.T) {
	file, _ := place("a", cluster.Shape{Sequencers: 1, Gateways: 1, Groups: 1, Replicas: 1})
	dir, copied, later := t.TempDir(), t.TempDir(), []cluster.Machine{{Name: "m2", Address: "b"}}
	keys, heir := filepath.Join(dir, "certs"), cluster.Node{Name: "sequencer-1", Role: cluster.Sequencer}
	if err := errors.Join(Write(dir, file), os.CopyFS(copied, os.DirFS(keys)), certs.MakeMachines(keys, later), certs.MakeMachines(copied, later)); err != nil {
		t.Fatal(err)
	}
	granted, err := certs.Grant(copied, later[0], heir)
	if err := errors.Join(err, certs.Provide(keys, later[0], heir, granted)); err != nil {
		t.Error(err)
	}
	if certs.Provide(copied, file.Machines[0], heir, granted) == nil {
		t.Error("another machine has opened the grant")
	}
}

func TestARefreshLeavesAPairThatTheMachineHasMade(t *testing.T) {
	file, _ := place("a", cluster.Shape{Sequencers: 1, Gateways: 1, Groups: 1, Replicas: 1})
	dir, heir := t.TempDir(), cluster.Node{Name: "host-0-1.m1", Role: cluster.Host, Addr: "a:1", Ops: "a:2"}
	path, keys := filepath.Join(dir, cluster.FileName), filepath.Join(dir, "machines", "a", "certs")
	err := errors.Join(Write(dir, file), certs.Provide(keys, file.Machines[0], heir, nil))
	before, _ := os.ReadFile(filepath.Join(keys, heir.Name+".key"))
	file.Nodes = append(file.Nodes, heir)
	err = errors.Join(err, file.Save(path), Refresh(path))
	if after, _ := os.ReadFile(filepath.Join(keys, heir.Name+".key")); err != nil || string(after) != string(before) {
		t.Errorf("the key was replaced, or: %v", err)
	}
}

func TestFirstHostsAreSpreadEvenly(t *testing.T) {
	var machines []cluster.Machine
	for i := range 9 {
		machines = append(machines, cluster.Machine{Address: fmt.Sprint("m", i), Weights: map[cluster.Role]float64{cluster.Host: 1}})
	}
	machines = append(machines, cluster.Machine{Address: "rest", Weights: map[cluster.Role]float64{cluster.Sequencer: 1, cluster.Gateway: 1}})
	nodes, err := Place(machines, cluster.Shape{Sequencers: 1, Gateways: 1, Groups: 36, Replicas: 3}, layout.Ports{Base: 7100, RPC: 8545})
	if err != nil {
		t.Fatal(err)
	}
	firsts := map[string]int{}
	for _, n := range nodes {
		if n.Role == cluster.Host && strings.HasSuffix(n.Name, "-0") {
			if firsts[n.Machine()]++; firsts[n.Machine()] > 4 {
				t.Fatalf("%s has more than its share of first hosts", n.Machine())
			}
		}
	}
}

func TestLanesGoToTheirOwnMachines(t *testing.T) {
	const others = "a sequencer gateway host\n"
	shape := cluster.Shape{Sequencers: 1, Gateways: 1, Lanes: 2, Groups: 1, Replicas: 1}
	file, err := place(others+"b lane\nc lane", shape)
	if err != nil || file.Validate() != nil {
		t.Fatal(err, file.Validate())
	}
	if lanes := file.WithRole(cluster.Lane); lanes[0].Machine() != "b" || lanes[1].Machine() != "c" {
		t.Errorf("the lanes are %v", lanes)
	}
	if _, err := place(others, shape); err == nil || !strings.Contains(err.Error(), "none may run a lane") {
		t.Errorf("with no machine for lanes, got %v", err)
	}
}

// Quarantines go by names, so a recovery on other machines would otherwise end one, or pass it to another node.
func TestNodesThatArePlacedAgainKeepTheirNames(t *testing.T) {
	const list = "a\nb\nc\n"
	file, err := place(list, cluster.Shape{Sequencers: 3, Gateways: 2, Groups: 2, Replicas: 3})
	if err != nil {
		t.Fatal(err)
	}
	for i := range file.Nodes {
		file.Nodes[i].Name += "-new"
	}
	machines, _ := ParseMachines(list)
	nodes, err := PlaceAgain(machines, file, layout.Ports{Base: 7100, RPC: 8545})
	if err != nil || !slices.Equal(nodes, file.Nodes) {
		t.Errorf("got %v, %v; want %v", nodes, err, file.Nodes)
	}
}

func TestNoOtherMachineMaySignForANodeThatIsPlacedAgain(t *testing.T) {
	const list = "a\nb\nc\n"
	file, err := place(list, cluster.Shape{Sequencers: 3, Gateways: 1, Groups: 1, Replicas: 3})
	if err != nil {
		t.Fatal(err)
	}
	for i := range file.Nodes {
		file.Nodes[i].Name += ".m2" // as if healing had made them all there
	}
	machines, _ := ParseMachines(list)
	nodes, err := PlaceAgain(machines, file, layout.Ports{Base: 7100, RPC: 8545})
	if err := errors.Join(err, cluster.ValidateMachines(machines)); err != nil {
		t.Fatal(err)
	}
	for _, m := range machines {
		if i := slices.IndexFunc(nodes, func(n cluster.Node) bool { return m.MaySignFor(n) && !m.Is(n.Machine()) }); i >= 0 {
			t.Errorf("%s may sign for %s, which runs on %s", m.Address, nodes[i].Name, nodes[i].Machine())
		}
	}
}
