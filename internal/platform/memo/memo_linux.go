package memo

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"unsafe"

	"weft.dev/weft/internal/platform/certs"
)

const (
	memoPrefix = "/dev/shm/weft-memo-"
	tmpfsMagic = 0x01021994
)

// Path returns where this machine keeps a node's Memo, or nothing. It goes by who the node is, and not by
// its folder: a node that has run on a copy of that must not find the memo from before when it returns to the original.
func Path(certsDir, name string) string {
	authority, err := os.ReadFile(filepath.Join(certsDir, certs.Files(name)[0]))
	if err != nil {
		return ""
	}
	return fmt.Sprintf("%s%.16x", memoPrefix, sha256.Sum256(append(authority, name...)))
}

// Open locks the memo at a path, for the node with a folder.
func Open(path, dir string) (*Memo, error) {
	boot, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return nil, err
	}
	if dir, err = filepath.Abs(dir); err != nil {
		return nil, err
	}
	file, err := openOwn(path, os.O_CREATE)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return nil, errors.Join(fmt.Errorf("a node of a copy of this network uses %s: %w", path, err), file.Close())
	}
	sweepMemos(strings.TrimSuffix(path, ProofSuffix))
	return &Memo{file, dir, string(boot), ownMounts()}, nil
}

// ownMounts tells containers apart, which may share the memos and not see each other's folders.
func ownMounts() string {
	namespace, _ := os.Readlink("/proc/self/ns/mnt") // a system without namespaces has one view
	return namespace
}

// openOwn opens a file in a folder that anybody may write to. It must be in memory, and nobody else's to change.
func openOwn(path string, flag int) (*os.File, error) {
	file, err := os.OpenFile(path, flag|os.O_RDWR|syscall.O_NOFOLLOW|syscall.O_NONBLOCK, 0o600)
	if err != nil {
		return nil, err
	}
	var stat syscall.Stat_t
	var system syscall.Statfs_t
	switch err = errors.Join(syscall.Fstat(int(file.Fd()), &stat), syscall.Fstatfs(int(file.Fd()), &system)); {
	case err != nil:
	case system.Type != tmpfsMagic:
		err = fmt.Errorf("%s is not in memory", path)
	case int(stat.Uid) != os.Geteuid() || stat.Mode != syscall.S_IFREG|0o600 || stat.Nlink != 1:
		err = fmt.Errorf("%s is not this user's alone", path)
	default:
		return file, nil
	}
	return nil, errors.Join(err, file.Close())
}

// sweepMemos deletes those of networks that are gone, or else each dev network would leave some until the next boot.
func sweepMemos(own string) {
	paths, _ := filepath.Glob(memoPrefix + "*")
	for _, path := range paths {
		file, err := openOwn(path, 0)
		if err != nil {
			continue
		}
		var content memoContent
		// A node's own folder may be gone only for a while, when its disk is replaced.
		if strings.TrimSuffix(path, ProofSuffix) != own && (&Memo{file: file}).read(&content) && content.isOfGoneNetwork() {
			os.Remove(path) // or the next start does
		}
		file.Close()
	}
}

func (c *memoContent) isOfGoneNetwork() bool {
	_, err := os.Stat(filepath.Dir(c.Dir))
	return errors.Is(err, fs.ErrNotExist) && (c.Mounts == "" || c.Mounts == ownMounts())
}

// overwrite writes at the start of a file in memory, which waits for nothing. So it does not tell the runtime of its system call.
// That would wake the monitor thread for each page that a quiet host gets, which then looks every 20 µs until the page is done.
func overwrite(file *os.File, data []byte) error {
	raw, err := file.SyscallConn()
	if err != nil {
		return err
	}
	var written uintptr
	if err = raw.Control(func(fd uintptr) {
		written, _, _ = syscall.RawSyscall6(syscall.SYS_PWRITE64, fd, uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)), 0, 0, 0)
	}); err == nil && written != uintptr(len(data)) {
		_, err = file.WriteAt(data, 0) // which tries again, and says why it fails
	}
	return err
}
