package detector

import (
	"math"
	"time"
)

const (
	// An answer counts half after halfLife. That spans many of the slices in which a crowded machine loses its time.
	halfLife = 500 * time.Millisecond
	// longestAnswer is the most that one counts for, so one paused process does not pass for its whole machine.
	longestAnswer = 2 * Timeout
	// Each machine is credited with freeAnswers that took no time. So one that is no longer asked soon seems fast, and is
	// asked a few times a second: as often as it takes to show that it is still slow. Nothing else has to probe it.
	freeAnswers = 4
	// A machine is left only for one that is faster by a third and by leastGain, since a change costs handshakes.
	leastGain = 3 * time.Millisecond
)

// A Speed is how long a machine has lately taken to answer requests that need no wait. It is kept for a machine, and not for a
// node: a caller asks a quiet host too rarely to learn anything, and the hosts of a machine lose their time together.
//
// It is a mean, so it grows with the share of time that the machine loses, and with the length of its stops. The zero value is the fastest.
type Speed struct {
	answers, took float64 // sums, in which each has its weight as of at
	at            time.Duration
}

func (s *Speed) weight(now time.Duration) float64 {
	return math.Exp2(float64(s.at-now) / float64(halfLife))
}

// Add notes an answer.
func (s *Speed) Add(now, took time.Duration) {
	w := s.weight(now)
	s.answers, s.took, s.at = w*s.answers+1, w*s.took+float64(min(took, longestAnswer)), now
}

// Mean returns how long its answers have taken, or false if it has had too few lately to tell.
func (s *Speed) Mean(now time.Duration) (_ time.Duration, isKnown bool) {
	if s.weight(now)*s.answers < freeAnswers {
		return 0, false
	}
	return time.Duration(s.took / s.answers), true
}

// Expected returns how long the next answer may be hoped to take.
func (s *Speed) Expected(now time.Duration) time.Duration {
	w := s.weight(now)
	return time.Duration(w * s.took / (w*s.answers + freeAnswers))
}

// IsClearlySlower compares two results of Expected.
func IsClearlySlower(took, other time.Duration) bool { return took > other+other/2+leastGain }
