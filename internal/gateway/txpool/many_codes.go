package txpool

import "weft.dev/weft/internal/model/entry"

// manyCodes is more than an ordinary transaction lacks, even at a gateway that has just started.
const manyCodes = 32

// lackedCode counts a round that a job has spent on one code, or on its hash.
//
// A prediction can't wait amid its run, so it may find only one more code each time. A dry run can, and so finds them all. That is
// tried once, and only fills the cache. The job searches on meanwhile, so it loses nothing if the dry run fails or meets a group that is down.
func (p *Pool) lackedCode(j *job) {
	if j.nature.lackedCodes++; j.nature.lackedCodes != manyCodes {
		return
	}
	p.world.DryRun(j.client.name, j.tx, func(run DryRun, err error) {
		if err != nil || j.state == ended {
			return
		}
		for i := range run.Accesses {
			k := &run.Accesses[i].Key
			if _, isAbsent := p.fetcher.Absent(k.Address); k.Kind == entry.Code && !isAbsent {
				p.fetcher.Want(k, 0)
			}
		}
	})
}
