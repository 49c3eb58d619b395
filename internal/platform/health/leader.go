package health

import (
	"context"
	"fmt"
	"io"
	"strings"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
)

// electionTime outlasts an ordinary change of leader.
const electionTime = 2 * time.Second

// AwaitLeader returns once a quorum has confirmed a leader. If that takes longer
// than an election, it tells out what each sequencer is waiting for.
func AwaitLeader(ctx context.Context, n *peers.Network, out io.Writer) error {
	for said := ""; ; {
		try, cancel := context.WithTimeout(ctx, electionTime)
		_, err := n.Latest(try)
		if cancel(); err == nil || rpc.CodeOf(err) == rpc.Incompatible || rpc.CodeOf(err) == rpc.Denied {
			return err
		}
		if ctx.Err() == context.Canceled { // by the caller, which says nothing about the sequencers
			return context.Cause(ctx)
		}
		why := sequencerStates(n)
		if ctx.Err() != nil {
			return fmt.Errorf("no sequencer leads:\n%sdocs/nodes.md says what to do when sequencers wait", why)
		}
		if why != said {
			fmt.Fprintf(out, "This needs a quorum of sequencers, and none leads. Waiting.\n%s", why)
			said = why
		}
	}
}

func sequencerStates(n *peers.Network) string {
	var text strings.Builder
	sequencers := n.WithRole(cluster.Sequencer)
	replies, failures := askAll(sequencers, protocol.Health, &protocol.None{})
	for _, s := range sequencers {
		state := "does not answer"
		if reply := replies[s.Name]; reply != nil {
			state = "is ready"
			if reply.NotReady != "" {
				state = "says: " + reply.NotReady
			}
		} else if err := failures[s.Name]; rpc.CodeOf(err) == rpc.OtherTerms {
			state = "runs, but refuses this command: " + err.Error()
		}
		fmt.Fprintf(&text, "  %s %s\n", s.Name, state)
	}
	return text.String()
}
