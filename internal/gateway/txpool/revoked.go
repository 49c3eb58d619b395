package txpool

import (
	"slices"

	"weft.dev/weft/internal/model/protocol"
)

// keyRevoked takes the log's word that a job is not saved, and that its key has been revoked.
// A team that changes its key may have sent the same bytes again, and the job then goes on under the other key.
func (p *Pool) keyRevoked(j *job) {
	for _, r := range j.requests {
		r.revoked = r.revoked || r.Key == j.key
	}
	if i := slices.IndexFunc(j.requests, func(r *Request) bool { return r.Client == j.client.name && !r.revoked }); i >= 0 {
		j.key = j.requests[i].Key
		p.tryAgain(j)
		return
	}
	j.overQuota = protocol.RefuseRevoked()
	p.refuse(j, j.overQuota)
}
