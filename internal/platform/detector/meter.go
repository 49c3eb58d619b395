package detector

import (
	"slices"
	"time"
)

const (
	// SampleEvery is how long a Meter's driver sleeps between samples.
	SampleEvery = 10 * time.Millisecond

	meterSlot  = 2 * Timeout
	meterSlots = 15
	// One stop of the process fills at most so many slots, however long it is. It takes three stops to make a habit.
	mostSlotsPerStop = 3

	// A freeze is a stop of at least leastFreeze, in which the process did not run. Any process on a busy machine has shorter stops.
	leastFreeze = 4 * SampleEvery
	// A node is slow once freezes have taken freezesToBeSlow times Timeout, of all the slots' time.
	freezesToBeSlow = 4
	// A slot counts at most so much of that, so fewer freezes are never enough, however long they are.
	mostFrozenPerSlot = freezesToBeSlow*Timeout/(freezesToBeSlow-1) - time.Millisecond

	// ProbeWork is the CPU time of a probe. It is longer than the turns that a starved process gets, unless its stops show by themselves.
	// It waits for Timeout on about a seventh of a core.
	ProbeWork = 8 * time.Millisecond
	// probeGap is the least time between probes, so they take at most 3% of a core.
	probeGap = 3 * meterSlot
	// A slot calls for a probe if its samples were this late in all, or if the main loop had work for this much longer than its process ran.
	probeAfter = meterSlot / 5

	// A node may be slow only while it has a role, and seem well as soon as it has lost that. So if it becomes slow
	// in the role again within relapseLasts, it counts as slow for that long while it is without the role. A role can't go round any faster.
	// The role's holder is judged only by the present, or it would hand over after a trouble that all had shared.
	relapseLasts = 30 * time.Second

	// quickerBy is how many times shorter another node's waits must be for it to take over.
	quickerBy = 4
)

// A Meter measures how fast a node works that the whole network waits for: a sequencer, or a lane.
//
// Its result is the wait of a typical tenth of a second, which is the median of the last 1.5 s. So a machine that has
// become slow shows within a second, and one pause or one slow sync never does. A slot's wait is the longest of these:
//
//   - the oldest write, or the like, at any sample;
//   - how late any sample came, since all the node's work was then held up for as long. A stop that is shorter than a slot
//     counts only if stops took four fifths of the time: any process on a busy machine has some;
//   - how long the last probe waited. A probe is a fixed amount of work, which shows starvation however short the stops are.
//     The node's own work could not: whichever node has the role has most of that, and so would seem the slowest on any busy machine.
//
// A machine that freezes now and then leaves most slots alone, and yet sets everybody's slowest waits. So the result is at least
// a quarter of the time that was lost in freezes. That grows evenly with their number and length, so two machines that freeze alike never seem far apart.
//
// None of this grows with the load while the machine is well. The zero value is ready.
type Meter struct {
	slots   [meterSlots]time.Duration // as a ring
	frozen  [meterSlots]time.Duration // likewise: the time that each lost in freezes
	next    int                       // the index of the oldest
	typical time.Duration             // the result, but see relapsedUntil
	losses  losses

	sampledAt  time.Duration // 0 before the first sample
	sampledCPU time.Duration
	slotCPU    time.Duration // that the process used in the last slot

	watchedUntil  time.Duration // to become slow before then is a relapse
	relapsedUntil time.Duration // until then the node counts as slow

	suspicious  bool          // the last slot called for a probe
	probedAt    time.Duration // when the last probe ended
	probeWaited time.Duration // by that probe; 0 once there is no call for another

	// These are of the slot that is open.
	openedAt, cpuBefore          time.Duration
	longest, longestStop         time.Duration
	sampled, late, hadWork, lost time.Duration // its gaps between samples, and three parts of those
}

// A Sample is the state of a node at one moment.
type Sample struct {
	Waited  time.Duration // by its oldest write, or the like, so far
	HasWork bool          // its main loop is at work, or should be
	HasRole bool          // it leads, or serves as a lane
	CPU     time.Duration // that its process has used in all
	Stolen  time.Duration // from each of its machine's cores in all, on average. Only a sample that ends a slot needs it: see EndsSlot
}

// Add takes a sample.
func (m *Meter) Add(now time.Duration, s Sample) {
	if m.sampledAt == 0 {
		m.sampledAt, m.openedAt, m.cpuBefore = now, now, s.CPU
		m.losses.stolenBefore = s.Stolen
	}
	gap := now - m.sampledAt
	m.longest, m.longestStop, m.sampledAt = max(m.longest, s.Waited), max(m.longestStop, gap-SampleEvery), now
	if m.isFreeze(gap, s.CPU-m.sampledCPU) {
		m.lost += gap - SampleEvery
	}
	m.sampled, m.sampledCPU = m.sampled+gap, s.CPU
	if m.late += max(gap-SampleEvery, 0); s.HasWork {
		m.hadWork += gap
	}
	ended := (now - m.openedAt) / meterSlot
	if ended == 0 {
		return
	}
	heldUp := max(m.late, m.hadWork-(s.CPU-m.cpuBefore))
	if m.suspicious = heldUp > probeAfter || IsSlow(m.probeWaited); !m.suspicious {
		m.probeWaited = 0
	}
	if m.longestStop >= meterSlot || 5*m.late >= 4*m.sampled {
		m.longest = max(m.longest, m.longestStop)
	}
	for range min(ended, mostSlotsPerStop) {
		m.losses.add(m.next, now-m.openedAt, m.late, s.Stolen)
		m.frozen[m.next], m.lost = min(m.lost, mostFrozenPerSlot), 0
		m.slots[m.next], m.next = max(m.longest, m.probeWaited), (m.next+1)%meterSlots
	}
	m.slotCPU, m.losses.stolenBefore = (s.CPU-m.cpuBefore)/ended, s.Stolen
	m.openedAt, m.cpuBefore = m.openedAt+ended*meterSlot, s.CPU
	m.longest, m.longestStop, m.sampled, m.late, m.hadWork = 0, 0, 0, 0, 0
	sorted := m.slots
	slices.Sort(sorted[:])
	var frozen time.Duration
	for _, lost := range m.frozen {
		frozen += lost
	}
	m.setTypical(now, max(sorted[meterSlots/2], frozen/freezesToBeSlow), s.HasRole)
}

// EndsSlot reports whether a sample that is taken now would.
func (m *Meter) EndsSlot(now time.Duration) bool {
	return m.sampledAt == 0 || now-m.openedAt >= meterSlot
}

// isFreeze takes a gap between samples, and the CPU time that the process used in it. A sample is also late if it waits behind the
// process's own work, or for a crowded core, but then other threads go on. A frozen process runs only just before the stop and just after.
func (m *Meter) isFreeze(gap, used time.Duration) bool {
	const runsFor = 3 * SampleEvery / 2
	return gap-SampleEvery >= leastFreeze && used <= gap/8+m.slotCPU/(meterSlot/runsFor)
}

// WantsProbe reports whether the driver should now use ProbeWork of CPU time on one thread, and then call Probed.
func (m *Meter) WantsProbe(now time.Duration) bool { return m.suspicious && now-m.probedAt >= probeGap }

// Probed ends a probe that began with the last sample, and takes the next sample.
func (m *Meter) Probed(now time.Duration, s Sample) {
	m.probeWaited = max(now-m.sampledAt-ProbeWork, 0)
	m.probedAt, m.sampledAt = now, now
	m.Add(now, s)
}

func (m *Meter) setTypical(now, waited time.Duration, hasRole bool) {
	becomesSlow := IsSlow(waited) && !IsSlow(m.typical)
	if hasRole && becomesSlow && now < m.watchedUntil {
		m.relapsedUntil = now + relapseLasts
	}
	isHeld := !hasRole && now < m.relapsedUntil
	if isHeld {
		waited = max(waited, min(m.typical, meterSlot))
	}
	if m.typical = waited; IsSlow(waited) && (hasRole || isHeld) {
		m.watchedUntil = now + relapseLasts
	}
}

// Waited is for the node's Report.
func (m *Meter) Waited() time.Duration { return m.typical }

// Lost is for the node's Report too. It is that of a typical tenth of a second.
func (m *Meter) Lost() Loss { return m.losses.typical() }

// IsSlow reports whether a node whose work waits for so long is lagging.
func IsSlow(waited time.Duration) bool { return waited >= Timeout }

// ShouldYield reports whether a node should hand its role to another, given how long the work of each waits.
// If all are about as slow, a change would only add to the trouble. It never holds both ways.
func ShouldYield(own, other time.Duration) bool { return IsSlow(own) && own >= quickerBy*other }
