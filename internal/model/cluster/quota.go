package cluster

import "errors"

//go:generate go tool msgp -io=false -tests=false

// Anonymous is the team that pays for clients that show no API key, unless a sponsor does.
const Anonymous = "anonymous"

// Unlimited is the value of a quota that is never reached.
const Unlimited = -1

// A Quota bounds what one team may use of the whole network.
type Quota struct {
	GasPerSecond int64 `json:"gasPerSecond"`
	// StateBytes bounds the state that its transactions have added, less what has been cleared of that.
	StateBytes int64 `json:"stateBytes"`
	Deploy     bool  `json:"deploy"`
}

// NoQuota allows everything.
var NoQuota = Quota{GasPerSecond: Unlimited, StateBytes: Unlimited, Deploy: true}

// maxQuota leaves room to multiply a quota by a number of milliseconds.
const maxQuota = 1 << 48

// Validate rejects numbers that mean nothing.
func (q Quota) Validate() error {
	if min(q.GasPerSecond, q.StateBytes) < Unlimited || max(q.GasPerSecond, q.StateBytes) > maxQuota {
		return errors.New("a quota is a number from 0 to 2^48, or -1 for no limit")
	}
	return nil
}

// AnonymousQuota is what clients without a key may use until "weft team set" changes it.
func (f *File) AnonymousQuota() Quota {
	if f.Anonymous == nil {
		return NoQuota
	}
	return *f.Anonymous
}
