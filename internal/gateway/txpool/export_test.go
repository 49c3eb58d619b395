package txpool

const MaxKeyAttempts, MaxQueue, MaxSenderJobs = maxKeyAttempts, maxQueue, maxSenderJobs

// NeededKeys returns how many keys the jobs have room for, outside their runs.
func (p *Pool) NeededKeys() (count int) {
	for _, j := range p.byHash {
		count += cap(j.needed)
	}
	return count
}
