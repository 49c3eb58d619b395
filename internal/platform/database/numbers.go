package database

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"strconv"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// widestSkip leaves room for 500 million openings. Two copies that each write 100,000 files share a number once in 300,000 times.
const widestSkip = 1 << 36

var fileNumber = regexp.MustCompile(`^(?:MANIFEST-|OPTIONS-)?([0-9]+)(?:\.sst|\.blob)?$`)

// skipNumbers makes the next opening number its files from a random point above all those in the folder.
//
// A file carries no mark of its database, and its checksums hold in any. So if two copies of a folder gave the same name to different
// files, and one copy were laid over the other, keys would get wrong values. Pebble numbers on from the highest file that it
// sees, and removes a temporary one.
func skipNumbers(disk vfs.FS, dir string) error {
	names, err := disk.List(dir)
	if err != nil {
		return err
	}
	var highest uint64
	for _, name := range names {
		if match := fileNumber.FindStringSubmatch(name); match != nil {
			number, _ := strconv.ParseUint(match[1], 10, 64) // Pebble wrote it
			highest = max(highest, number)
		}
	}
	name := fmt.Sprintf("temporary.%d.dbtmp", highest+skippedNumbers+rand.Uint64N(widestSkip))
	file, err := disk.Create(disk.PathJoin(dir, name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return file.Close()
}
