package recovery

import (
	"errors"
	"fmt"

	"weft.dev/weft/internal/ops/backup"
)

// askUntilGap is answered by Options.UntilGap.
func askUntilGap(why error) *backup.Question {
	return &backup.Question{Why: why, Unknown: "whether what is missing is lost for good", Yes: "add --until-gap to give up all that follows",
		Risk: "transactions that had receipts are lost for nothing", Instead: "give the folders of more survivors"}
}

// askRecompute is answered by Options.Recompute.
func askRecompute(why error) *backup.Question {
	return &backup.Question{Why: why, Unknown: "whether this machine is the one that computes rightly", Yes: "add --recompute",
		Risk: "a right receipt is replaced by a wrong one", Instead: "see first what another machine says"}
}

// askWithoutTeams is answered by Options.WithoutTeams.
func askWithoutTeams(why error) *backup.Question {
	return &backup.Question{
		Why:     fmt.Errorf("no sequencer's folder has the teams, and history may lack some of their changes: %w", why),
		Unknown: "whether you can do without the teams' API keys",
		Yes:     "add --without-teams, and give out new keys",
		Risk:    "teams are locked out until then. Quotas and sponsors, also those for clients without a key, are the last that history or the cluster file has",
		Instead: "give a sequencer's folder with --log, or another backup",
	}
}

// askFirst is answered by Options.First. It stops nothing, since a recovery can say less instead.
func askFirst() *backup.Question {
	return &backup.Question{
		Why:     errors.New("history has no shared folder or bucket here, which would show another recovery"),
		Unknown: "whether this is the first recovery of this log that has been started",
		Yes:     "run this again with --first-recovery and another --out, before any restore",
		Risk:    "clients hold other receipts for positions that it calls confirmed",
		Instead: "recover from the other recovery's folder, or have clients check all their receipts",
	}
}

const findOtherRecovery = "give that recovery's folder with --from, or one of its nodes' with --log"

// askNeverStarted is answered by Options.First too.
func askNeverStarted(why error) *backup.Question {
	return &backup.Question{Why: why, Unknown: "whether that log was never started", Yes: "add --first-recovery", Risk: "its receipts are lost, and their positions are given out again", Instead: findOtherRecovery}
}

// askBucketLost is answered by Options.First too.
func askBucketLost(why error) *backup.Question {
	return &backup.Question{Why: why, Unknown: "whether that bucket is lost for good, and no network has been started from another recovery", Yes: "add --first-recovery",
		Risk: "the blocks that only the bucket had are left out, and the other network's receipts are lost", Instead: "put its objects back, or mend its address in the cluster file"}
}

// askLateSurvivor is answered by Options.UntilGap.
func askLateSurvivor(why error) *backup.Question {
	return &backup.Question{Why: why, Unknown: "whether that recovery's log was started, so that the survivor's later transactions are lost already", Yes: "add --until-gap",
		Risk: "transactions that had receipts are lost for nothing", Instead: findOtherRecovery}
}

// askSameGenesis is answered by Options.SameGenesis.
func askSameGenesis() *backup.Question {
	return &backup.Question{
		Why:     errors.New("no backup, node's folder or store of history here names the lost network's genesis"),
		Unknown: "whether the cluster file has the chain id, the number of groups and the genesis that the network ran with",
		Yes:     "add --same-genesis",
		Risk:    "accounts have other balances and code than they had, and nothing need ever show it",
		Instead: "give any node's folder with --log",
	}
}

// askSameNetwork is answered by Options.SameNetwork.
func askSameNetwork(source any) *backup.Question {
	return &backup.Question{
		Why:     fmt.Errorf("%v knows of no node at any address that the cluster file has", source),
		Unknown: "whether that file is the lost network's, and not that of another with the same genesis",
		Yes:     "add --same-network",
		Risk:    "the recovered network has the other's nodes, limits and drop of history, and the lost one's nodes may still run",
		Instead: "give the file from one of the lost network's machines, and name new machines with --machines",
	}
}
