package consensus

import "weft.dev/weft/internal/model/protocol"

// damaged returns the voters that are known to have had records beyond the best log that is left, if a quorum may have had those.
// Such a quorum has only those voters, and others that can't say what they had.
func (n *Node) damaged(voters []uint64, best protocol.LogEnd) (ids []uint64) {
	r, unknown := &n.recovery, 0
	for _, id := range voters {
		report := r.reports[id]
		if id == n.ID {
			report = &protocol.Report{Forgot: n.continuity.Forgot, Floor: r.floor}
		}
		switch {
		case report == nil || r.givenUp[id]:
			unknown++
		case !report.Forgot:
		case report.Surveyed || report.Floor.Index == 0:
			unknown++
		case behind(best, report.Floor):
			ids = append(ids, id)
		}
	}
	if len(ids)+unknown <= len(voters)/2 {
		return nil
	}
	return ids
}
