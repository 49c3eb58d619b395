package relay

// WhyFull is Full without the wait for the next look at history.
func (r *Relay) WhyFull() string { return r.whyFull() }
