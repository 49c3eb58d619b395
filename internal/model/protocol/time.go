package protocol

import "weft.dev/weft/internal/platform/rpc"

//msgp:tuple Clocks TimeConfirmation

// ConfirmTime gives the leader the operator's word that the sequencers' clocks are right, so that the log's time may jump forward to
// theirs. A leader that waits for that word answers too. If the operator's clock disagrees, the request is rpc.Invalid. Sending it again is safe.
var ConfirmTime = rpc.Define[TimeConfirmation, None](175, "ConfirmTime", operator)

// A TimeConfirmation has the time on the operator's clock, in Unix milliseconds.
type TimeConfirmation struct {
	WallMs int64
}

// Clocks are a sequencer's opinions of the time, in Unix milliseconds. See clock.Reading.
type Clocks struct {
	WallMs, ReckonedMs, StampMs int64
	// StoppedAtMs is the log's time if the sender leads and awaits the operator's word, and otherwise 0.
	StoppedAtMs int64
}
