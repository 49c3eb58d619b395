package layers

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"weft.dev/weft/internal/platform/naming"
	"weft.dev/weft/internal/platform/objects"
)

// ErrShared means that another keeper has used the same layers, so neither knows any more which of them are needed.
var ErrShared = errors.New("another copy of this folder has used the same uploads")

// A Turn shows that the caller's list of stacks is the only one in use, though anybody may have copied that list.
//
// It is a random number, and an object of that name. The caller saves each new Turn with its list, and then takes it. Only the last stays
// in the store. So once one of two copies has taken a turn, the other does not know it. That one leaves a turn of its own, which nobody
// deletes, and from then on all fail. Of two that take turns at once, at least one sees the other's.
type Turn uint64

func (t Turn) name(directory string) string { return fmt.Sprintf("%s/%016x", directory, uint64(t)) }

// Take fails with ErrShared if the directory has any other turn than the earlier ones. If it succeeds, those are gone.
func (t Turn) Take(ctx context.Context, store objects.Store, directory string, earlier []Turn) error {
	if err := t.Leave(ctx, store, directory); err != nil {
		return err
	}
	listed, err := store.List(ctx, directory, "")
	if err != nil {
		return err
	}
	var own []string
	for _, o := range listed {
		var found Turn
		switch {
		case !naming.Scan(o.Name[len(directory):], "/%016x", &found), found == t: // such as a file that is half written
		case slices.Contains(earlier, found):
			own = append(own, o.Name)
		default:
			return ErrShared
		}
	}
	for _, name := range own {
		err = errors.Join(err, store.Delete(ctx, name))
	}
	return err
}

// Leave only stores the turn. If no list has it, nobody can take another.
func (t Turn) Leave(ctx context.Context, store objects.Store, directory string) error {
	const content = "a turn\n"
	return store.Put(ctx, t.name(directory), strings.NewReader(content), int64(len(content)))
}
