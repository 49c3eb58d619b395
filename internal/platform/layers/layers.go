// Package layers keeps versions of a sorted set of records in object storage. Each version costs only what differs from an earlier one.
//
// A version is a Stack of layers. The first layer has every record, and each later one the records that were changed or deleted since.
// A layer is cut into pieces, which are compressed objects. Each stripe of 16 pieces has one more object, their XOR,
// so any one object of a stripe may be damaged or lost.
//
// The difference is found by reading the earlier version back. So it is exact whoever wrote that version, and however a
// database has rewritten its files meanwhile. Memory is one piece for each layer, whatever the number of records.
//
// The caller keeps each Stack, which has every object's checksum. It calls Sweep, never beside Add, to delete what no Stack needs.
// It takes a Turn before Add, and in Sweep.
package layers

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"weft.dev/weft/internal/platform/naming"
	"weft.dev/weft/internal/platform/objects"
)

const (
	stripePieces = 16
	// mostLayers bounds a reader's memory and work.
	mostLayers = 12
)

// Records calls yield for each record, in the order of their keys, until that fails. yield only borrows its arguments.
type Records func(yield func(key, value []byte) error) error

// A Stack is one version of the records. It is stored, so its fields keep their names.
type Stack struct {
	Directory string
	Layers    []Layer // the oldest first
	// Bytes and Sum are the size and the xxHash64 of all the version's records, as Add was given them.
	Bytes int64
	Sum   uint64
}

// A Layer never changes, and any number of stacks may share it.
type Layer struct {
	ID uint64
	// Stripes has each one's pieces, and last their XOR.
	Stripes [][]Object
}

// An Object is the size and the xxHash64 of a piece, or of an XOR.
type Object struct {
	Bytes int
	Sum   uint64
}

// Bytes is what the layer takes in the store.
func (l Layer) Bytes() (sum int64) {
	for _, o := range slices.Concat(l.Stripes...) {
		sum += int64(o.Bytes)
	}
	return sum
}

// objectFormat follows a directory's name. It has the layer, the stripe, and the place in that.
const objectFormat = "/%016x-%05d-%02d"

func (l Layer) name(directory string, stripe, i int) string {
	return directory + fmt.Sprintf(objectFormat, l.ID, stripe, i)
}

// A DamageError says that a layer is of no more use, and so is every stack that has it.
type DamageError struct {
	Layer uint64
	Why   error
}

func (e *DamageError) Error() string {
	return fmt.Sprintf("layer %016x is damaged beyond what its parity mends: %v", e.Layer, e.Why)
}

// Has reports whether the stack needs a layer.
func (s Stack) Has(layer uint64) bool {
	return slices.ContainsFunc(s.Layers, func(l Layer) bool { return l.ID == layer })
}

// Below returns a base for Add that does without a layer.
func (s Stack) Below(layer uint64) Stack {
	i := slices.IndexFunc(s.Layers, func(l Layer) bool { return l.ID == layer })
	return Stack{Directory: s.Directory, Layers: s.Layers[:max(i, 0)]}
}

// foundation returns the layers on which the next is laid. That one then also takes in the changes of those that are left out.
//
// It is none once the changes outweigh the first layer, so a stack is at most about twice its records. It is fewer than all if there
// are too many: the newest go, and with them each earlier one that is no larger than those together. So large layers are seldom rewritten.
func (s Stack) foundation() []Layer {
	var changes int64
	for _, l := range s.Layers[min(1, len(s.Layers)):] {
		changes += l.Bytes()
	}
	if len(s.Layers) == 0 || changes > s.Layers[0].Bytes() {
		return nil
	}
	kept := len(s.Layers)
	if kept < mostLayers {
		return s.Layers
	}
	var merged int64
	for kept > 1 && (kept > mostLayers-2 || s.Layers[kept-1].Bytes() <= merged) {
		kept--
		merged += s.Layers[kept].Bytes()
	}
	return s.Layers[:kept]
}

// CheckListed returns a *DamageError if a listing of its directory shows that a stack can't be read. It reads no object.
func (s Stack) CheckListed(listed []objects.Object) error {
	sizes := make(map[string]int64, len(listed))
	for _, o := range listed {
		sizes[o.Name] = o.Bytes
	}
	for _, l := range s.Layers {
		for stripe, members := range l.Stripes {
			var lacking []string
			for i, o := range members {
				if name := l.name(s.Directory, stripe, i); sizes[name] < int64(o.Bytes) {
					lacking = append(lacking, name)
				}
			}
			if len(lacking) > 1 {
				return &DamageError{l.ID, fmt.Errorf("%s and %s are missing or short", lacking[0], lacking[1])}
			}
		}
	}
	return nil
}

// Sweep deletes every object of a directory that is in none of the layers. It calls takeTurn once it has listed them,
// so that it deletes nothing of a keeper that has come before that Turn, and sees nothing of one that comes after.
func Sweep(ctx context.Context, store objects.Store, directory string, needed map[uint64]bool, takeTurn func() error) error {
	listed, err := store.List(ctx, directory, "")
	if err == nil {
		err = takeTurn()
	}
	for _, o := range listed {
		var id uint64
		if err == nil && naming.Scan(o.Name[len(directory):], objectFormat, &id, new(int), new(int)) && !needed[id] {
			err = errors.Join(store.Delete(ctx, o.Name), ctx.Err())
		}
	}
	return err
}
