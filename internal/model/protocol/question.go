package protocol

import (
	"fmt"

	"weft.dev/weft/internal/platform/rpc"
)

// Confirm gives a node the operator's "yes" to one of the questions in its HealthReply. It needs no leader.
// It fails with rpc.Invalid if the answer can't be right. Sending it again is safe.
var Confirm = rpc.Define[Answer, AnswerReply](119, "Confirm", operator)

// A Topic is a kind of question, in one word. Programs may go by it, so it never changes.
type Topic string

const (
	TopicTime      Topic = "time"           // are the sequencers' clocks right?
	TopicLogEnd    Topic = "log-end"        // do the sequencers' disks have all that was saved?
	TopicLone      Topic = "lone-sequencer" // has the only sequencer the disk that it last ran on?
	TopicAnonymous Topic = "anonymous"      // is the cluster file's anonymous quota the one that the log began with?

	TopicStoreOwner Topic = "store-owner" // is a store without marks this node's own?
	TopicStoreSide  Topic = "store-side"  // is a host's store of the running log, though no hash links them?
	TopicUnaudited  Topic = "unaudited"   // are the first release's receipts right, where history can't run their entries again?
)

// A Question is what a node can't tell, and will not guess. The only answer is "yes": otherwise the operator mends the cause.
// Its texts are for an operator, begin in lower case, and have no full stop.
type Question struct {
	ID      string // drawn when it is asked, so that an answer fits no other question
	Topic   Topic
	Unknown string // completes "NODE can't tell", such as "whether its disk is the one that it last ran on"
	Risk    string // what a wrong "yes" costs
	Instead string // what else settles it
}

func (q Question) String() string {
	return fmt.Sprintf(`can't tell %s. To say yes, run "weft confirm %s". If that is wrong, %s. Or else %s`, q.Unknown, q.ID, q.Risk, q.Instead)
}

// An Answer is "yes" to one question.
type Answer struct {
	ID     string
	WallMs int64 // the time on the operator's clock, in Unix milliseconds
}

// An AnswerReply says whether an answer has counted. It has not if the node no longer asks that question.
type AnswerReply struct {
	Taken bool
}
