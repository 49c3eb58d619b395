package history

import (
	"context"
	"fmt"

	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/objects"
)

// Inspect is a node.Config's. It decodes the footer of the last segment in the node's store, if that can be reached.
// It does not go by a catalog, which would pass over a name of another form.
func Inspect(env *node.Env) error {
	ctx, cancel := context.WithTimeout(context.Background(), checkTimeout)
	defer cancel()
	store, err := OpenStore(env)
	if err != nil {
		return nil // Run says why
	}
	listed, _ := store.List(ctx, segment.Segments, "") // likewise
	if len(listed) == 0 {
		return nil
	}
	last := listed[len(listed)-1]
	if err := compat.OnlyUnknown(segment.VerifyIndex(ctx, object{store, last.Name}, last.Bytes, nil)); err != nil {
		return fmt.Errorf("%s in history's store, %v: %w", last.Name, store, err)
	}
	return nil
}

// An object is a segment.Reader.
type object struct {
	store objects.Store
	name  string
}

func (o object) Read(ctx context.Context, offset int64, bytes int) ([]byte, error) {
	return o.store.Read(ctx, o.name, offset, bytes)
}
