package sim

import (
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A disk is in memory, and knows what has been synced.
type disk struct {
	fs     *vfs.MemFS
	copies []*vfs.MemFS // backups, which someone may put back by mistake
}

func newDisk() disk { return disk{fs: vfs.NewCrashableMem()} }

// Keeping a random part of the unsynced data would not replay: the file system walks maps to choose it.
func (d *disk) synced() *vfs.MemFS { return d.fs.CrashClone(vfs.CrashCloneCfg{}) }

// losePower also cuts off whatever still has the old files open.
func (d *disk) losePower() { d.fs = d.synced() }

func (d *disk) backUp() { d.copies = append(d.copies, d.synced()) }

// forget replaces the disk of a node that is down with an empty one, or an older copy.
func (d *disk) forget(n *node, role string) {
	if len(d.copies) == 0 || n.w.chance(0.4) {
		n.w.mark(role+" gets an empty disk", n)
		d.fs = vfs.NewCrashableMem()
		return
	}
	n.w.mark(role+" gets an old disk", n)
	d.fs = pick(n.w, d.copies).CrashClone(vfs.CrashCloneCfg{})
}

func (w *world) syncTime() time.Duration {
	if w.chance(w.weather.lateness) {
		return w.between(ms, longestDelay)
	}
	return w.between(ms/10, 2*ms)
}
