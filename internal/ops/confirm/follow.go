package confirm

import (
	"context"
	"slices"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/health"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/wait"
)

// DevTopics are those that a dev network answers itself. Its folder has all its nodes, and they share one clock.
var DevTopics = append([]protocol.Topic{protocol.TopicTime, protocol.TopicLone, protocol.TopicLogEnd, protocol.TopicAnonymous}, storeTopics...)

// storeTopics are those that other nodes than the sequencers ask about.
var storeTopics = []protocol.Topic{protocol.TopicStoreOwner, protocol.TopicStoreSide, protocol.TopicUnaudited}

const (
	lookEvery = 200 * time.Millisecond
	// redialAfter bounds the wait for a sequencer or an operator's certificate that has been replaced.
	redialAfter = 5 * time.Second
	// keepersStart is how long the nodes that know where the log ends, or whose a store is, get to start, and say so themselves.
	keepersStart = 10 * time.Second
)

// Follow says "yes" to whatever the nodes ask on some topics, until the context ends. It is for a network that runs on this machine alone.
func Follow(ctx context.Context, clusterFile string, topics ...protocol.Topic) {
	if slices.ContainsFunc(topics, func(t protocol.Topic) bool { return slices.Contains(storeTopics, t) }) {
		go followOthers(ctx, clusterFile, topics)
	}
	f := &follower{topics: topics}
	for more := true; more; more = wait.For(ctx, lookEvery) {
		n, err := node.Dial(clusterFile)
		if err != nil {
			continue // the file may be yet to come
		}
		for dialed := time.Now(); f.look(ctx, n, n.WithRole(cluster.Sequencer)) && time.Since(dialed) < redialAfter && wait.For(ctx, lookEvery); {
		}
		n.Close()
	}
}

// followOthers looks seldom, since those nodes may be hundreds.
func followOthers(ctx context.Context, clusterFile string, topics []protocol.Topic) {
	for f := (&follower{topics: topics}); wait.For(ctx, keepersStart); {
		if n, err := node.Dial(clusterFile); err == nil {
			f.look(ctx, n, slices.Concat(n.WithRole(cluster.Host), n.WithRole(cluster.Relay), n.History()))
			n.Close()
		}
	}
}

type follower struct {
	topics []protocol.Topic
	seenAt map[string]time.Time // when each open question was first seen
}

// look answers the questions that are due, and reports whether any of the nodes was heard.
func (f *follower) look(ctx context.Context, n *peers.Network, nodes []*peers.Member) bool {
	asked, silent := health.Questions(nodes)
	seenAt := map[string]time.Time{}
	for _, q := range asked {
		since, seen := f.seenAt[q.ID]
		if !seen {
			since = time.Now()
		}
		seenAt[q.ID] = since
		mayGetEvidence := q.Topic == protocol.TopicLogEnd || slices.Contains(storeTopics, q.Topic)
		if isDue := !mayGetEvidence || time.Since(since) >= keepersStart; isDue && slices.Contains(f.topics, q.Topic) {
			_ = try(ctx, n, q) // or else at the next look
		}
	}
	f.seenAt = seenAt
	return len(silent) < len(nodes)
}
