package backup

import (
	"errors"
	"io/fs"

	"weft.dev/weft/internal/model/protocol"
)

// quarantinesFile exists only once some node has been put in quarantine.
const quarantinesFile = "quarantines"

// QuarantinesByLog has the newest quarantines that are known of each log.
type QuarantinesByLog map[uint64]protocol.Quarantines

// LoadQuarantines fails only if a second try may succeed: a damaged file must not stop a recovery.
func (b *Backup) LoadQuarantines() (QuarantinesByLog, error) {
	known := QuarantinesByLog{}
	err := b.Root().In(quarantinesFile).ReadEither(func(f Folder) error { return f.ReadChecked(&known) })
	if errors.Is(err, fs.ErrPermission) {
		return nil, err
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		b.Log.Warn("the backup no longer says which nodes were in quarantine", "error", err)
	}
	return known, nil
}

func (b *Backup) SaveQuarantines(known QuarantinesByLog) error {
	for _, q := range known {
		if q.Version > 0 {
			return b.Root().In(quarantinesFile).writeTwice(func(f Folder) error { return f.WriteChecked(known) })
		}
	}
	return nil
}
