package backup

import (
	"errors"
	"fmt"
)

// A Question is what a recovery or a restore can't tell, and will not guess. A flag of "weft recover" is the answer "yes".
//
// Returned as an error, it means that nothing was changed. It has the parts of a node's protocol.Question, after the reason for asking.
type Question struct {
	Why     error  // what is missing
	Unknown string // completes "can't tell"
	Yes     string // how to say so
	Risk    string // what a wrong "yes" costs
	Instead string // what else settles it
}

func (q *Question) Error() string {
	return fmt.Sprintf("%v. So this can't tell %s. If so, %s. If that is wrong, %s. Or else %s", q.Why, q.Unknown, q.Yes, q.Risk, q.Instead)
}

func (q *Question) Unwrap() error { return q.Why }

// askUntilGap is answered by RecoverOptions.UntilGap.
func askUntilGap(why error) *Question {
	return &Question{why, "whether what is missing is lost for good", "add --until-gap to give up all that follows",
		"transactions that had receipts are lost for nothing", "give the folders of more survivors"}
}

// askRecompute is answered by RecoverOptions.Recompute.
func askRecompute(why error) *Question {
	return &Question{why, "whether this machine is the one that computes rightly", "add --recompute",
		"a right receipt is replaced by a wrong one", "see first what another machine says"}
}

// askWithoutTeams is answered by RecoverOptions.WithoutTeams.
func askWithoutTeams(why error) *Question {
	return &Question{
		Why:     fmt.Errorf("no sequencer's folder has the teams, and history may lack some of their changes: %w", why),
		Unknown: "whether you can do without the teams' API keys",
		Yes:     "add --without-teams, and give out new keys",
		Risk:    "teams are locked out until then. Quotas and sponsors, also those for clients without a key, are the last that history or the cluster file has",
		Instead: "give a sequencer's folder with --log, or another backup",
	}
}

// askFirst is answered by RecoverOptions.First. It stops nothing, since a recovery can say less instead.
func askFirst() *Question {
	return &Question{
		Why:     errors.New("history has no shared folder or bucket here, which would show another recovery"),
		Unknown: "whether this is the first recovery of this log that has been started",
		Yes:     "run this again with --first-recovery and another --out, before any restore",
		Risk:    "clients hold other receipts for positions that it calls confirmed",
		Instead: "recover from the other recovery's folder, or have clients check all their receipts",
	}
}

const findOtherRecovery = "give that recovery's folder with --from, or one of its nodes' with --log"

// askNeverStarted is answered by RecoverOptions.First too.
func askNeverStarted(why error) *Question {
	return &Question{why, "whether that log was never started", "add --first-recovery", "its receipts are lost, and their positions are given out again", findOtherRecovery}
}

// askLateSurvivor is answered by RecoverOptions.UntilGap.
func askLateSurvivor(why error) *Question {
	return &Question{why, "whether that recovery's log was started, so that the survivor's later transactions are lost already", "add --until-gap",
		"transactions that had receipts are lost for nothing", findOtherRecovery}
}

// askSameGenesis is answered by RecoverOptions.SameGenesis.
func askSameGenesis() *Question {
	return &Question{
		Why:     errors.New("no backup, node's folder or store of history here names the lost network's genesis"),
		Unknown: "whether the cluster file has the chain id, the number of groups and the genesis that the network ran with",
		Yes:     "add --same-genesis",
		Risk:    "accounts have other balances and code than they had, and nothing need ever show it",
		Instead: "give any node's folder with --log",
	}
}

// askSameNetwork is answered by RecoverOptions.SameNetwork.
func askSameNetwork(source any) *Question {
	return &Question{
		Why:     fmt.Errorf("%v knows of no node at any address that the cluster file has", source),
		Unknown: "whether that file is the lost network's, and not that of another with the same genesis",
		Yes:     "add --same-network",
		Risk:    "the recovered network has the other's nodes, limits and drop of history, and the lost one's nodes may still run",
		Instead: "give the file from one of the lost network's machines, and name new machines with --machines",
	}
}

// errUnlinked is about a snapshot, a ledger or a host's store that history neither contradicts nor confirms.
var errUnlinked = errors.New("no hash links it to history")

// askOneSide is answered by RecoverOptions.JoinGaps, or by a setting that covers the blocks before one.
func askOneSide(why error, before uint64, instead string) *Question {
	return &Question{why, "whether the log has never forked or gone back",
		fmt.Sprintf(`add --join-gaps to "weft recover", or set history.vouchedBeforeBlock to %d`, before),
		"the state of one side meets the receipts of the other", instead}
}
