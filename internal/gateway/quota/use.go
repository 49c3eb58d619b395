package quota

import (
	"slices"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/model/entry"
)

// A Use is what one transaction takes.
type Use struct {
	Gas        uint64
	StateBytes int64 // see evm.Result.StateBytes
	Deploys    bool  // it creates a contract, itself or through another; only Admit looks at this
}

// Expect measures a prediction.
func Expect(r *evm.Result) Use {
	deploys := slices.ContainsFunc(r.Accesses, func(a evm.Access) bool { return a.Key.Kind == entry.Code && a.Before != a.After })
	return Use{Gas: r.GasUsed, StateBytes: r.StateBytes(), Deploys: deploys}
}

// UseOf measures what really ran. A void attempt takes nothing.
func UseOf(o *entry.Outcome) Use {
	if o == nil || o.Verdict == entry.Void {
		return Use{}
	}
	return Use{Gas: o.GasUsed, StateBytes: o.StateBytes}
}
