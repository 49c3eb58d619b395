package submit

import "time"

const resizeEvery = 50 * time.Millisecond

// A pace says how much of a backlog may be in progress: as much as leaves nine in ten of those who are on time prompt.
type pace struct {
	resizedAt   time.Time
	ended, slow int // since then
}

func (p *pace) count(slow bool) {
	if p.ended++; slow {
		p.slow++
	}
}

func (p *pace) due() bool { return time.Since(p.resizedAt) > resizeEvery }

// resize returns the limit that is to follow one in force.
func (p *pace) resize(limit, least, most int) int {
	strained := p.slow*10 > p.ended
	if *p = (pace{resizedAt: time.Now()}); strained {
		return max(limit*3/4, least)
	}
	return min(limit+limit/4, most)
}
