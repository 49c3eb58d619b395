package relay

import "time"

// WhyFull is Full without the wait for the next look at history.
func (r *Relay) WhyFull() string { return r.whyFull() }

// StalledSealing is the health's UnsealedMs without that wait.
func (r *Relay) StalledSealing() time.Duration { return r.stalledSealing() }
