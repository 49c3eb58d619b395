package healer

import (
	"slices"
	"testing"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/lab/known"
)

// due returns all that a machine may delete, over enough turns.
func (w *world) due(address string, silent ...string) (names []string) {
	for turn := range 50 {
		sweep, answers := BeginSweep(&w.roster, silent, turn), map[string]Condition{}
		for _, n := range w.nodes(func(n cluster.Node) bool { return slices.Contains(sweep.Ask, n.Name) }) {
			answers[n.Name] = w.condition(n)
		}
		names = append(names, sweep.Due(answers)[w.roster.Fleet.At(address).Name]...)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

func TestAFolderIsDeletedOnlyWhileAllOfItsSetAreReady(t *testing.T) {
	w := newWorld(t, 1, 9, 12)
	old := w.on("a2")
	hosts := slices.DeleteFunc(slices.Clone(old), func(n cluster.Node) bool { return n.Role != cluster.Host })
	evidence, lastCopy := hosts[0], hosts[1]
	w.roster.Quarantines.List = []protocol.Quarantine{{Node: evidence.Name}}
	w.demand(w.due("a2") == nil, "the folder of a listed node is due")
	w.tell(protocol.DrainMachine, "a2")
	w.demandWhole()
	due, name := w.due("a2"), w.roster.Fleet.At("a2").Name
	w.demand(len(due) == len(old)-1 && !slices.Contains(due, evidence.Name), "of %v, these are due: %v", old, due)
	w.demand(w.due("a2", name) == nil, "a silent machine is told to delete")

	replica := w.nodes(func(n cluster.Node) bool { return n.Role == cluster.Host && n.Group == lastCopy.Group })[0]
	w.lacks[replica.Name] = endless
	w.demand(!slices.Contains(w.due("a2"), lastCopy.Name), "a folder is due while a host of its group is not ready")
	delete(w.lacks, replica.Name)

	var forgotten []string
	w.roster.Fleet, forgotten = Forget(w.roster.Fleet, map[string][]string{name: due[1:], "m99": due[:1]})
	w.demand(len(forgotten) == len(due)-1 && slices.Equal(w.due("a2"), due[:1]), "%v are forgotten, and %v are due", forgotten, w.due("a2"))
	w.tell(protocol.PauseHealing, "")
	w.demand(w.due("a2") == nil, "a folder is due while healing is paused")
}

func TestAGroupWhoseDisksAreFullIsCopiedFromThem(t *testing.T) {
	w := newWorld(t, 1, 9, 3)
	host := w.nodes(func(n cluster.Node) bool { return n.Role == cluster.Host && n.Group == 1 })[0]
	w.order(protocol.FleetRequest{Verb: protocol.DrainMachine, Machine: cluster.Machine{Address: host.Machine()}})
	for condition, isCopied := range map[Condition]bool{Starting: false, Full: true} {
		round, answers := New().Begin(w.now, &w.roster, protocol.Silence{}), map[string]Condition{}
		for _, name := range round.Ask {
			answers[name] = condition
		}
		d := round.Decide(answers)
		isHeir := func(n cluster.Node) bool { return n.Role == cluster.Host && n.Group == 1 }
		w.demand(slices.ContainsFunc(d.Add, isHeir) == isCopied && d.Remove == nil, "with condition %d: %v", condition, d.Deeds)
	}
}

// Only one machine has room, and only for one store. It falls silent as the copy ends, and returns once that has been given up.
func TestAGroupHealsThoughAGivenUpCopyTakesTheOnlyRoom(t *testing.T) {
	known.Bug(t, 742).FailsWith("the group is not healed")
	const disk, store = 100 << 30, 60 << 30
	w := newWorld(t, 1, 9, 2)
	old := w.hostsOf(1)[0]
	w.off[old.Machine()] = true
	heir := w.awaitHeir(old)
	w.disks, w.stores = map[string]protocol.Disk{}, map[entry.Group]uint64{0: 1, 1: store}
	for _, m := range w.roster.Fleet.Machines {
		w.disks[m.Name] = protocol.Disk{Bytes: disk, Free: disk - store}
	}
	w.off[heir.Machine()] = true
	w.run(time.Minute)
	w.demand(w.did("remove "+heir.Name), "%s was not given up", heir.Name)
	delete(w.off, heir.Machine())
	for end := w.now + 10*time.Minute; slices.Contains(w.roster.Nodes, old); w.run(time.Minute) {
		if slices.Contains(w.due(heir.Machine()), heir.Name) {
			w.disks[w.roster.Fleet.At(heir.Machine()).Name] = protocol.Disk{Bytes: disk, Free: disk}
		}
		w.demand(w.now < end, "the group is not healed")
	}
}
