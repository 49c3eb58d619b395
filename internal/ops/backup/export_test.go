package backup

import "weft.dev/weft/internal/history/objects"

// Segments returns what a restore sees of the backup's store.
func (b *Backup) Segments() (objects.Store, error) {
	id, err := b.identity()
	if err != nil {
		return nil, err
	}
	return b.segments(id)
}
