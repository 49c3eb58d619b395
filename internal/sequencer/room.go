package sequencer

// full says why the log must not grow by new transactions or moves, or nothing.
func (s *sequencer) full() string {
	if why := s.judge.QuorumLack(); why != "" {
		return why
	}
	if s.applier.swamped.Load() {
		return "the sequencers hold as many unfinished transactions as they may"
	}
	return s.ownLack()
}

// ownLack says why this sequencer has no room for more of the log, or nothing.
func (s *sequencer) ownLack() string {
	if !s.applier.takesRecords() {
		return "it can't save a snapshot, and holds as much of the Raft log in memory as it may"
	}
	return s.applier.relay.Full()
}
