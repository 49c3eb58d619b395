package remote

import (
	"fmt"
	"strings"

	"weft.dev/weft/internal/attempt/agreement"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
)

// rosters makes one whenever the list of nodes has changed.
type rosters struct {
	env    *node.Env
	roster *agreement.Roster
	listed []*peers.Member // when that was made
}

func (r *rosters) present() *agreement.Roster {
	members := r.env.Network.Members() // a new slice whenever the list changes, and empty once the network is closed
	if r.roster != nil && (len(members) == 0 || len(r.listed) > 0 && &members[0] == &r.listed[0]) {
		return r.roster
	}
	nodes := make([]cluster.Node, len(members))
	for i, m := range members {
		nodes[i] = m.Node
	}
	var forerunners []string
	for _, m := range r.env.Network.Forerunners() {
		forerunners = append(forerunners, m.Name)
	}
	r.roster, r.listed = agreement.NewRoster(r.env.Self.Name, nodes, forerunners), members
	return r.roster
}

func (w *World) Roster() *agreement.Roster { return w.rosters.present() }

func (w *World) Runs(node string, request *protocol.RunsRequest, done func(*protocol.RunsReply, error)) {
	callNode(w, node, protocol.Runs, request, done)
}

// Rerun leaves the encoding of the entries to another core.
func (w *World) Rerun(node string, request *protocol.RerunRequest, done func(*protocol.RerunReply, error)) {
	w.Later(func() { callNode(w, node, protocol.Rerun, request, done) })
}

func callNode[Request, Answer any](w *World, node string, method *rpc.Method[Request, Answer], request *Request, done func(*Answer, error)) {
	if m := w.network.Member(node); m != nil {
		method.Go(m.Peer, request, Reply(w, done))
	} else {
		Reply(w, done)(nil, rpc.Errorf(rpc.Unreachable, "%s is not on the list of nodes", node))
	}
}

func (w *World) Object(o *protocol.Objection) {
	w.env.Log.Error("a node's run of an entry differs from the runs of two others", "suspect", o.Suspect, "position", o.Position, "agreed", o.Agreed, "sameInputs", o.WrongRun)
	AskLeader(w, protocol.Object, o, func(*protocol.None, error) {})
}

func (w *World) TellStandoff(s agreement.Standoff) {
	w.env.NoteStandoff(fmt.Sprintf("%s differ at position %d", strings.Join(s.Nodes, " and "), s.Position), 2*agreement.StandoffEvery)
}
