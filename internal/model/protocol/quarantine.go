package protocol

import (
	"slices"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/platform/rpc"
)

var (
	// Object tells the leader of a run that two others have outvoted.
	Object = rpc.Define[Objection, None](17, "Object", host, gateway, lane, history)
	// Clear ends a node's quarantine. The leader answers once that is in the log. A refusal is rpc.Invalid.
	Clear = rpc.Define[ClearRequest, None](18, "Clear", operator)
	// Settlements returns those of the positions' settlements that a relay has, without their Outputs.
	Settlements = rpc.Define[SettlementsRequest, SettlementsReply](49, "Settlements", host, operator)
)

// An Objection says that a node has run an entry wrongly.
type Objection struct {
	Host     string // the node that objects
	Suspect  string
	Position entry.Position
	// WrongRun means that the suspect had the same inputs as the others, and got another result.
	// Otherwise it had, or may have had, other inputs, and those could have come from a faulty node.
	WrongRun bool
	// Agreed are two nodes on different machines whose runs agree.
	Agreed [2]string
	// IsSettled means that the suspect's result is in a settlement, which rested on that one run. Otherwise no client has had it.
	IsSettled bool
}

// A ClearRequest names a node.
type ClearRequest struct {
	Node string
}

// A SettlementsRequest names saved positions.
type SettlementsRequest struct {
	Positions []entry.Position
}

// A SettlementsReply holds a page of settlements.
type SettlementsReply struct {
	Settled []entry.Settlement
}

// Quarantines is the part of the roster that says which nodes have settled an entry wrongly. It has
// a version of its own, because cluster files do not hold it. Its list is never changed in place.
type Quarantines struct {
	Version uint64       // also counts the changes of Roster.OldestOperator
	List    []Quarantine // at most one for each node
}

// A Quarantine keeps a node from doing its job, and from calling any other, until an operator clears it.
type Quarantine struct {
	Node     string
	Why      string
	Cleared  bool
	Position entry.Position // the end of the log when it was cleared: objections up to there are past
}

// Of returns the node's latest quarantine, or zero.
func (q Quarantines) Of(node string) Quarantine {
	if i := slices.IndexFunc(q.List, func(other Quarantine) bool { return other.Node == node }); i >= 0 {
		return q.List[i]
	}
	return Quarantine{}
}

// Holds reports whether the node is in quarantine.
func (q Quarantines) Holds(node string) bool {
	latest := q.Of(node)
	return latest.Node != "" && !latest.Cleared
}

// With returns the next version, in which this is its node's latest quarantine.
func (q Quarantines) With(latest Quarantine) Quarantines {
	others := slices.DeleteFunc(slices.Clone(q.List), func(other Quarantine) bool { return other.Node == latest.Node })
	return Quarantines{Version: q.Version + 1, List: append(others, latest)}
}
