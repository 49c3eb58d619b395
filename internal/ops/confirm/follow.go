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
var DevTopics = []protocol.Topic{protocol.TopicTime, protocol.TopicLone, protocol.TopicLogEnd, protocol.TopicAnonymous}

const (
	lookEvery = 200 * time.Millisecond
	// redialAfter bounds the wait for a sequencer or an operator's certificate that has been replaced.
	redialAfter = 5 * time.Second
	// keepersStart is how long the nodes that know where the log ends get to start, and say so themselves.
	keepersStart = 10 * time.Second
)

// Follow says "yes" to whatever the sequencers ask on some topics, until the context ends. It is for a network that runs on this machine alone.
func Follow(ctx context.Context, clusterFile string, topics ...protocol.Topic) {
	f := &follower{topics: topics}
	for more := true; more; more = wait.For(ctx, lookEvery) {
		n, err := node.Dial(clusterFile)
		if err != nil {
			continue // the file may be yet to come
		}
		for dialed := time.Now(); f.look(ctx, n) && time.Since(dialed) < redialAfter && wait.For(ctx, lookEvery); {
		}
		n.Close()
	}
}

type follower struct {
	topics []protocol.Topic
	seenAt map[string]time.Time // when each open question was first seen
}

// look answers the questions that are due, and reports whether any sequencer was heard.
func (f *follower) look(ctx context.Context, n *peers.Network) bool {
	sequencers := n.WithRole(cluster.Sequencer)
	asked, silent := health.Questions(sequencers)
	seenAt := map[string]time.Time{}
	for _, q := range asked {
		since, seen := f.seenAt[q.ID]
		if !seen {
			since = time.Now()
		}
		seenAt[q.ID] = since
		if isDue := q.Topic != protocol.TopicLogEnd || time.Since(since) > keepersStart; isDue && slices.Contains(f.topics, q.Topic) {
			_ = try(ctx, n, q) // or else at the next look
		}
	}
	f.seenAt = seenAt
	return len(silent) < len(sequencers)
}
