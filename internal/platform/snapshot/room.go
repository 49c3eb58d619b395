package snapshot

import (
	"context"
	"fmt"
	"syscall"

	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/rpc"
)

// A roomError says that a copy does not fit. database.IsFull is true of it.
type roomError struct {
	source     string
	need, free uint64
}

func (e roomError) Error() string {
	return fmt.Sprintf("its disk has no room for a copy from %s: that needs %d MiB, and %d are free", e.source, (e.need-1)>>20+1, e.free>>20)
}

func (roomError) Unwrap() error { return syscall.ENOSPC }

// checkRoom fails unless so many more bytes would leave the disk's floor free. A disk that can't be measured passes.
func (r *receiver) checkRoom(source string, bytes int64) error {
	disk := node.DiskOf(r.fs, r.dir)
	if need := uint64(bytes) + disk.Floor(); bytes > 0 && disk.Bytes > 0 && disk.Free < need {
		return roomError{source, need, disk.Free}
	}
	return nil
}

// giveUp frees what a copy holds, here and at its source.
func (r *receiver) giveUp(ctx context.Context, peer *rpc.Peer, p *plan) error {
	release(ctx, peer, p)
	return r.fs.RemoveAll(r.dir)
}

// Abandon removes an unfinished copy to dir.
func Abandon(env *node.Env, dir string) error { return env.FS.RemoveAll(dir + partSuffix) }

// AbandonIfShort is Abandon on a disk that is within its reserve. What is kept only to save time must not stop the database beside it.
// No copy to dir may be under way.
func AbandonIfShort(env *node.Env, dir string) error {
	if disk := env.Disk(); disk.Free >= disk.Reserve(0) {
		return nil
	}
	return Abandon(env, dir)
}
