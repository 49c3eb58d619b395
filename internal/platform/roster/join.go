package roster

import (
	"context"
	"slices"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
)

// Nodes of different logs exchange no calls. But an empty node has no log yet, so any node answers it, even one on a folder
// from before a recovery. It therefore takes nothing from a node until the sequencers have said that the node's log is theirs.

// pollTime bounds the wait for sequencers that neither answer nor refuse the connection.
const pollTime = 3 * time.Second

// follow has the node exchange calls only with those of one log, unless it follows another already.
func (k *Keeper) follow(log uint64) (ok bool) {
	k.Server.Log.CompareAndSwap(0, log)
	k.Network.SetLog(k.Server.Log.Load())
	return log == 0 || log == k.Server.Log.Load()
}

// Believes reports whether the node may learn from the one that gave it a roster. It may have to ask the sequencers, and then follows their log.
func (k *Keeper) Believes(ctx context.Context, r *protocol.Roster) bool {
	if own := k.Server.Log.Load(); own != 0 || r.Log == 0 {
		return r.Log == 0 || r.Log == own
	}
	known, _ := k.Current()
	listed := known.Nodes
	if r.Version > known.Version {
		listed = r.Nodes
	}
	votes := k.poll(ctx, r.Log, listed, known.Nodes)
	if votes.yes == 0 { // a sequencer may be about to found another log
		return votes.carried()
	}
	return votes.carried() && k.follow(r.Log)
}

// Meet has a node that follows no log yet follow that of another node, if it is the sequencers'.
func (k *Keeper) Meet(ctx context.Context, other *peers.Member) {
	if r, err := k.askRosterAtOnce(ctx, other, pollTime); err == nil {
		k.Believes(ctx, r)
	}
}

// A vote is what one sequencer says of a log.
type vote uint8

const (
	silent vote = iota
	hasNone
	hasAnother
	hasIt
	leadsIt
)

// votes are those of the sequencers on one list of nodes.
type votes struct {
	all, yes, empty int
	no              int  // also counts those on the asker's own list
	led             bool // a quorum has confirmed the leader of the log
}

// carried reports whether the log is the network's: most sequencers have it, or it has a leader, or it is the only one.
func (v votes) carried() bool {
	prevails := (v.yes > v.all/2 || v.led) && v.yes > v.no
	return prevails || v.no == 0 && v.yes+v.empty == v.all
}

// poll asks the sequencers of two lists about a log, until those of the first have carried the vote.
func (k *Keeper) poll(ctx context.Context, log uint64, listed, known []cluster.Node) (v votes) {
	counts := func(name string) bool {
		return slices.ContainsFunc(listed, func(n cluster.Node) bool { return n.Name == name })
	}
	var asked []cluster.Node
	for i, n := range slices.Concat(listed, known) {
		switch {
		case n.Role != cluster.Sequencer:
		case i < len(listed):
			asked, v.all = append(asked, n), v.all+1
		case !counts(n.Name):
			asked = append(asked, n)
		}
	}
	network := k.Network.Apart(asked, log)
	defer network.Close()
	ctx, cancel := context.WithTimeout(ctx, pollTime)
	defer cancel()
	cast := make(chan vote, len(asked))
	for _, m := range network.Members() {
		go func() {
			said := k.askVote(ctx, m)
			if said != hasAnother && !counts(m.Name) {
				said = silent
			}
			cast <- said
		}()
	}
	for left := len(asked); left > 0; left-- {
		switch said := <-cast; said {
		case hasNone:
			v.empty++
		case hasAnother:
			v.no++
		case hasIt, leadsIt:
			v.yes, v.led = v.yes+1, v.led || said == leadsIt
		}
		if v.carried() && v.yes > v.no+left-1 { // whatever the rest say
			break
		}
	}
	return v
}

// askVote calls a sequencer as a follower of the log in question, so one that has another refuses.
func (k *Keeper) askVote(ctx context.Context, m *peers.Member) vote {
	var log uint64
	var err error
	switch {
	case m.Name == k.Self.Name:
	case k.Self.Role == cluster.Sequencer: // only this is answered at once by one that has no log, and only sequencers must go on then
		var t *protocol.Testimony
		if t, err = protocol.AskProof.Call(ctx, m.Peer, new(protocol.Testimony)); err == nil {
			log = t.Proof.Log
		}
	default:
		var r *protocol.Roster
		if r, err = k.askRosterAtOnce(ctx, m, pollTime); err == nil {
			log = r.Log
		}
	}
	switch {
	case rpc.CodeOf(err) == rpc.OtherLog:
		return hasAnother
	case err != nil:
		return silent
	case log == 0:
		return hasNone
	}
	if _, err := protocol.Latest.Call(ctx, m.Peer, new(protocol.None)); err != nil {
		return hasIt
	}
	return leadsIt
}
