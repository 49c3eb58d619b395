package backup

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"slices"

	"weft.dev/weft/internal/platform/objects"
)

// NotesDirectory, in a store of history, has the identity of each log that a recovery has made. If that recovery's folder is lost,
// nothing else tells the segments that it has sealed from those of a log that ran. Earlier releases neither write nor list it.
const NotesDirectory = "recovered"

func noteOf(log uint64) string { return fmt.Sprintf("%s/%016x", NotesDirectory, log) }

func (id Identity) note(ctx context.Context, store objects.Store) error {
	if id.Former == nil { // the log has run
		return nil
	}
	data, _ := json.Marshal(storedIdentity{id, id.checksum()}) // it holds only numbers
	return store.Put(ctx, noteOf(id.Log), bytes.NewReader(data), int64(len(data)))
}

// NotedIdentity returns a log's from the first store that has a whole note of it, or nil. An error means that a store is away.
func (b *Backup) NotedIdentity(ctx context.Context, log uint64, stores []objects.Store) (*Identity, error) {
	for _, store := range stores {
		notes, err := store.List(ctx, NotesDirectory, "")
		i := slices.IndexFunc(notes, func(o objects.Object) bool { return o.Name == noteOf(log) })
		var data []byte
		if i >= 0 {
			data, err = store.Read(ctx, notes[i].Name, 0, int(notes[i].Bytes))
		}
		if err != nil && !IsDamage(err) {
			return nil, fmt.Errorf("history's store, %v: %w", store, err)
		}
		if id, err := decodeIdentity(bytes.NewReader(data)); err == nil && id.Log == log && id.Settings == b.SettingsHash() {
			return &id, nil
		}
	}
	return nil, nil
}
