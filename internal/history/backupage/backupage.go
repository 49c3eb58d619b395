// Package backupage has a history node remember the newest whole backup. So the network itself says how old that is, also once the backup has died.
package backupage

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/note"
)

const file = "last-backup"

// Serve takes notes of backups, and puts the newest into the node's health and metrics.
func Serve(env *node.Env) error {
	var saving sync.Mutex
	var newest atomic.Pointer[protocol.BackupNote]
	newest.Store(new(protocol.BackupNote))
	if err := note.Load(env.FS, env.Dir, file, newest.Load(), env.Log); err != nil {
		return err
	}
	protocol.NoteBackup.Handle(env.Server, func(_ context.Context, told *protocol.BackupNote) (*protocol.None, error) {
		saving.Lock()
		defer saving.Unlock()
		newest.Store(new(newest.Load().With(*told)))
		return &protocol.None{}, note.Save(env.FS, env.Dir, file, newest.Load())
	})
	env.OnHealth(func(health *protocol.HealthReply) {
		if known := newest.Load(); known.Time != 0 {
			health.Backup = known
		}
	})
	env.Metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "weft_backup_timestamp_seconds", Help: "When the newest whole backup was begun, or 0."},
		func() float64 { return float64(newest.Load().Time) })
	env.Metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "weft_backup_due_timestamp_seconds", Help: "From when that backup counts as too old, or 0."},
		func() float64 { return float64(newest.Load().Due) })
	return nil
}
