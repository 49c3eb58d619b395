package entry

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"
)

//msgp:tuple TeamSettings

// TeamSettings are a team's after a change. The sequencers put them in the batch, and history keeps them, only so that a
// recovery can bring a backup's teams up to date. They are whole, so they are right even if an earlier change is lost.
//
// They hold no secret: the digest of an API key does not pass for the key.
type TeamSettings struct {
	Number  uint16 // as in Entry.Payer
	Version uint64 // of the sequencers' teams: in one log, a later change has a higher one
	Name    string

	GasPerSecond, StateBytes, CallsPerSecond int64
	Deploy                                   bool
	Keys                                     []common.Hash
	Sponsored, Tentative                     []common.Address

	// Revoked has the digests of the keys that this change took away, and those that it stands for: see MergeTeams.
	Revoked []common.Hash
}

// Size estimates the settings' bytes.
func (t *TeamSettings) Size() int {
	return 192 + 36*(len(t.Keys)+len(t.Revoked)) + 24*(len(t.Sponsored)+len(t.Tentative))
}

// MergeTeams adds settings to a list that has one element for each team, in the order of their numbers.
// That element is the team's latest, with all its revoked keys. The list is edited in place, but no slice inside it is.
func MergeTeams(list []TeamSettings, more ...TeamSettings) []TeamSettings {
	for _, t := range more {
		i, found := slices.BinarySearchFunc(list, t.Number, func(other TeamSettings, number uint16) int { return int(other.Number) - int(number) })
		if !found {
			list = slices.Insert(list, i, t)
			continue
		}
		revoked := slices.Concat(list[i].Revoked, t.Revoked)
		slices.SortFunc(revoked, common.Hash.Cmp)
		if t.Version > list[i].Version {
			list[i] = t
		}
		list[i].Revoked = slices.Compact(revoked)
	}
	return list
}
