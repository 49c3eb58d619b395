package protocol

import (
	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/platform/rpc"
)

//msgp:tuple ConfirmedRequest ConfirmedReply Stretch

// Confirmed returns a runner's recent results, so that the group's other replicas need not run
// those entries. A host that is not the runner, or is catching up with the log, says rpc.NotReady at once.
var Confirmed = rpc.Define[ConfirmedRequest, ConfirmedReply](68, "Confirmed", host, operator)

// A ConfirmedRequest is answered as soon as the runner has finished with a position beyond After, or else after WaitMs.
type ConfirmedRequest struct {
	After  entry.Position
	WaitMs uint16
	// Prompt says that the caller gives witnesses, so that the runner must keep near the log's end.
	Prompt bool
}

// A ConfirmedReply holds a page of stretches, in log order. The first may begin before or after the request's After.
type ConfirmedReply struct {
	Stretches []Stretch
	// Through is how far the page goes. The caller must run all entries up to there whose results it has not got.
	Through  entry.Position
	Reached  Proof          // covers the page
	Rules    compat.Version // none of the results is of later rules
	Progress ProgressReply
	Lagging  bool // the runner has fallen behind the log, and wants another replica to take over
}

// A Stretch is some results, compressed. Package host/runner has its layout.
type Stretch struct {
	Data []byte
}
