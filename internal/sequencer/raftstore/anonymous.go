package raftstore

import (
	"context"
	"fmt"

	pb "go.etcd.io/raft/v3/raftpb"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/sequencer/consensus"
)

// ConfirmAnonymous waits for the operator's word, if the stored log's batches depend on the cluster file, which may have been edited.
func ConfirmAnonymous(ctx context.Context, env *node.Env, stored consensus.Stored) error {
	if !GoesByFile(stored) {
		return nil
	}
	quota := env.Cluster.AnonymousQuota()
	env.SetNotReady(`waiting for the operator, in case "anonymous" in the cluster file has been edited; see "weft confirm"`)
	defer env.Withdraw(protocol.TopicAnonymous)
	select {
	case <-env.Ask(node.Question{
		Topic:   protocol.TopicAnonymous,
		Unknown: fmt.Sprintf(`whether "anonymous" in its cluster file is as it was when the second release began this log, which has no record of that. It now has %+v`, quota),
		Risk:    "receipts change, or the log forks",
		Instead: `undo the edit, restart this sequencer, and confirm then. Change that quota later, with "weft team set anonymous"`,
	}):
		env.SetNotReady("starting")
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// GoesByFile reports whether a log takes the anonymous quota from the cluster file. That is so until the first snapshot of one that the
// second release began. Later ones put the quota in their first record: see order.Machine.Opening. The first release's entries do not show it.
func GoesByFile(stored consensus.Stored) bool {
	if len(stored.Snapshot.GetData()) > 0 {
		return false
	}
	for _, e := range stored.Entries {
		if e.GetType() != pb.EntryNormal || len(e.Data) == 0 {
			continue
		}
		if rules, _ := protocol.RulesOf(e.Data); rules != compat.Version2 {
			return false
		}
		var first protocol.ProposalDecoder
		return first.Decode(e.Data) == nil && !setsAnonymousQuota(&first.Proposal) // the applier will report an error
	}
	return false
}

func setsAnonymousQuota(p *protocol.Proposal) bool {
	if len(p.Requests) == 0 || p.Requests[0] == nil {
		return false
	}
	change := p.Requests[0].Team
	return change != nil && change.Name == cluster.Anonymous && change.GasPerSecond != nil && change.StateBytes != nil && change.Deploy != nil
}
