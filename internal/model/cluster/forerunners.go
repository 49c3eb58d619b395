package cluster

import "slices"

// leastForerunners can agree on an outcome by themselves.
const leastForerunners = 2

// carriers are the roles whose nodes may carry a forerunner, the best first. They read the whole log anyway, and finish no entries.
// History comes last, because its process gives way to all others on its machine.
var carriers = []Role{Relay, Sequencer, History}

// MayCarryForerunner reports whether Forerunners can list a node of another role than Forerunner.
func MayCarryForerunner(role Role) bool { return slices.Contains(carriers, role) }

// Forerunners returns the forerunner nodes. If those are fewer than two, it adds nodes that carry a forerunner beside their own role,
// so that a small network needs no process for it. It takes the last of a role first, and one beside another only if there is no other.
func Forerunners(nodes []Node) []Node {
	file := &File{Nodes: nodes}
	chosen := file.WithRole(Forerunner)
	for _, mustBeApart := range []bool{true, false} {
		for _, role := range carriers {
			for _, n := range slices.Backward(file.WithRole(role)) {
				if len(chosen) < leastForerunners && !slices.Contains(chosen, n) && !(mustBeApart && slices.ContainsFunc(chosen, n.IsBeside)) {
					chosen = append(chosen, n)
				}
			}
		}
	}
	return chosen
}
