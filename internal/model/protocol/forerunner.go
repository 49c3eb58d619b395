package protocol

import (
	"time"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/platform/rpc"
)

//msgp:tuple RunsRequest WantedRun RunsReply Forerun
//msgp:replace entry.RunInputs with:[]byte
//msgp:replace entry.RunOutcome with:[]byte

// Runs asks a forerunner for its own runs of saved entries, which it may not have read yet.
//
// It answers once none of them is RunPending, or RunsGather after the first has ceased to be, or else after RunsPatience.
// So a slow entry keeps no other waiting, and a live forerunner is never silent for long. The caller asks again for what is pending.
var Runs = rpc.Define[RunsRequest, RunsReply](150, "Runs", gateway, lane, host, history, operator).Batched()

const (
	RunsGather   = 2 * time.Millisecond
	RunsPatience = 50 * time.Millisecond
	// MostRuns bounds the positions of one request.
	MostRuns = 4096
	// A finisher asks AskedForerunners about each entry. It needs one answer, or two if it lacks inputs, and takes the first that come.
	AskedForerunners = 3
)

// A RunsRequest names saved positions, in any order.
type RunsRequest struct {
	Wanted []WantedRun
}

// A WantedRun names an entry.
type WantedRun struct {
	Position entry.Position
	Detail   Detail
}

// A Detail says how much of a run is wanted. Each includes those before it.
type Detail uint8

const (
	SumOnly    Detail = iota
	WithInputs        // for a caller that runs the entry itself
	WithOutcome

	// Signers is only for Rerun, and asks for no run. The Sum is of the hash, the sender and the authorities that the signed bytes give.
	Signers
)

// A RunsReply has an element for each wanted run. Those that would take it past limits.PageBytes are RunPending.
type RunsReply struct {
	Runs []Forerun
	Read entry.Position // the last that the forerunner has read from the log
	// IsCold means that it has just started, and still meets entries whose writers came before that. Whatever follows one waits for its settlement.
	IsCold bool
}

// A Forerun is one machine's computation of an entry, and so no final outcome by itself.
// Each of its inputs is a witness, an output in a settlement, or an output of an earlier run by the same forerunner.
type Forerun struct {
	State RunState
	// The rest is empty unless State is RunDone.
	Sum     uint64 // of the entry, the inputs and the outcome
	Inputs  entry.RunInputs
	Outcome entry.RunOutcome
}

// A RunState says whether a forerunner has a run. Only RunPending is worth asking it about again.
type RunState uint8

const (
	RunPending     RunState = iota // it has yet to read the entry, or to run it
	RunDone                        // it has
	RunTooOld                      // it has forgotten the entry
	RunBeforeStart                 // it began to read the log after the entry, when it started or when it had fallen far behind
	RunSkipped                     // it has read the entry, and makes no run of it: an input or code was not to be had, or the EVM crashed
)
