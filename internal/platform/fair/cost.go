package fair

import "time"

// Runs of the EVM, for transactions and calls alike, are in one of two classes. Nothing has to be known of a run in
// advance: it starts in the fast class, and its gas or its client's measured cost moves it to the slow one. There
// a client has one core at a time, and after a SlowRun it rests for as long as that took.
const (
	// A run is stopped once it has used GasBudget, and starts again in the slow class. Few ordinary calls use as much.
	GasBudget = 1_500_000
	// A client whose runs take SlowRun on average is in the slow class too, whatever their gas.
	SlowRun = 3 * time.Millisecond
	// UsualCost is charged for a run until it has been measured.
	UsualCost = 150 * time.Microsecond

	slowestGas = 20 * time.Nanosecond
)

// LongestRun returns how long so much gas can take, whatever the code.
func LongestRun(gas uint64) time.Duration { return UsualCost + time.Duration(gas)*slowestGas }

// Cost returns what to charge for a run. One that lost its core must not look heavy.
func Cost(took time.Duration, gas uint64) time.Duration { return min(took, LongestRun(gas)) }

// HasRoom is the rule for sharing anything that is bounded: a client may take more while it holds no more than is free.
//
// So one client gets about half, n greedy ones get about 1/(n+1) each, and some is left for a newcomer. This is the
// dynamic threshold that switches use for their shared buffers. It needs no setting, and no count of clients.
func HasRoom(own, free int) bool { return free > 0 && own <= free }
