package host

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"weft.dev/weft/internal/host/store"
	"weft.dev/weft/internal/platform/wait"
)

// errNoGenesis means that an empty store can't be filled just now.
var errNoGenesis = errors.New("the host has no state to begin from")

// begin fills a store that has not started. If the group's part of an import is missing or damaged, as on a machine
// that has joined later, it copies a replica's store, and returns errCopied. The replicas vote on that copy, as on any store that is opened.
func (r *replica) begin(ctx context.Context) error {
	if r.env.Cluster.Import != "" && !r.lacksGenesis {
		r.env.SetNotReady("loading the imported state")
	}
	lack := r.store.Begin(ctx, r.env.Cluster, r.env.Self.Group, r.env.ImportFolder())
	if r.lacksGenesis = errors.Is(lack, store.ErrNoPart); !r.lacksGenesis {
		return lack
	}
	var ordinary, archives []peer
	for _, m := range r.others() {
		if m.Archive {
			archives = append(archives, peer{Member: m})
		} else if !r.env.Self.Archive { // which needs every state since the genesis
			ordinary = append(ordinary, peer{Member: m})
		}
	}
	if r.misled {
		rand.Shuffle(len(ordinary), func(i, j int) { ordinary[i], ordinary[j] = ordinary[j], ordinary[i] })
	}
	if err := r.copyFrom(ctx, slices.Concat(ordinary, archives)); err != nil {
		return err
	}
	r.env.SetBroken(fmt.Sprintf(`down: %v, and no replica gives a copy; start one, bring that file from the folder that "weft init" wrote, or use weft restore`, lack))
	wait.For(ctx, 2*watchEvery)
	return errNoGenesis
}
