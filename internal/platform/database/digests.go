package database

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// The first release did not skip numbers, so another copy may have other files under the same names. Each of those
// gets a mark when it is first seen: an empty file named "digest-NAME-DIGEST-TIME". A copy that is laid over the
// folder can add marks, but changes none. The time is the file's, and saves reading it at every opening.
const (
	digestPrefix = "digest-"
	// skippedNumbers is beyond any that the first release gave.
	skippedNumbers = 1 << 24
)

// checkDigests returns ErrDamaged if a live file of the first release is sound in itself, but is not the one that was marked.
// Other damage is left to the reads that meet it, and a mark that can't be written to the next opening.
func checkDigests(disk vfs.FS, dir string, live []string) error {
	names, err := disk.List(dir)
	if err != nil {
		return err
	}
	marks := map[string][]string{} // by the file that they describe
	for _, name := range names {
		if parts := strings.Split(name, "-"); len(parts) == 4 && strings.HasPrefix(name, digestPrefix) {
			marks[parts[1]] = append(marks[parts[1]], name)
		}
	}
	for _, name := range live {
		digits, _, _ := strings.Cut(name, ".")
		if number, _ := strconv.ParseUint(digits, 10, 64); number < skippedNumbers { // Pebble wrote it
			if marks[name], err = checkDigest(disk, dir, name, marks[name]); err != nil {
				return err
			}
		}
	}
	for _, needless := range marks {
		for _, mark := range needless {
			_ = disk.Remove(disk.PathJoin(dir, mark)) // it does no harm
		}
	}
	return nil // Pebble syncs the folder as it opens
}

// checkDigest compares one file with its marks, and returns those that are no longer needed.
func checkDigest(disk vfs.FS, dir, name string, marks []string) (needless []string, _ error) {
	path := disk.PathJoin(dir, name)
	info, err := disk.Stat(path)
	if err != nil {
		return nil, nil
	}
	changedAt := fmt.Sprintf("-%x", uint64(info.ModTime().UnixNano()))
	if len(marks) == 1 && strings.HasSuffix(marks[0], changedAt) {
		return nil, nil
	}
	digest, err := digestOf(disk, path)
	if errors.Is(asDamage(name, err), ErrDamaged) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	content := fmt.Sprintf("%s%s-%016x", digestPrefix, name, digest)
	if slices.ContainsFunc(marks, func(mark string) bool { return !strings.HasPrefix(mark, content) }) {
		return nil, fmt.Errorf("%w: %s mixes two copies of a database, which differ in %s", ErrDamaged, dir, name)
	}
	if mark, err := disk.Create(disk.PathJoin(dir, content+changedAt), vfs.WriteCategoryUnspecified); err != nil || mark.Close() != nil {
		return nil, nil
	}
	return slices.DeleteFunc(marks, func(mark string) bool { return mark == content+changedAt }), nil
}

// digestOf fails unless all of the file's own checksums hold.
func digestOf(disk vfs.FS, path string) (uint64, error) {
	if err := checkFile(disk, path, func(int) error { return nil }); err != nil {
		return 0, err
	}
	file, err := disk.Open(path)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	digest := xxhash.New()
	_, err = io.Copy(digest, file)
	return digest.Sum64(), err
}
