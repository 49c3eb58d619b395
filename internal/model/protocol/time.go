package protocol

//msgp:tuple Clocks

// Clocks are a sequencer's opinions of the time, in Unix milliseconds. See clock.Reading.
type Clocks struct {
	WallMs, ReckonedMs, StampMs int64
	// StoppedAtMs is the log's time if the sender leads and awaits the operator's word, and otherwise 0.
	StoppedAtMs int64
}
