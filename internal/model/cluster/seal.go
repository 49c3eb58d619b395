package cluster

import (
	"encoding/json"
	"fmt"
	"hash/crc32"
)

// MarshalJSON writes the file with the seal of its present version and nodes.
func (f File) MarshalJSON() ([]byte, error) {
	type plain File
	if f.VersionSeal = ""; f.Version > 0 {
		f.VersionSeal = f.seal()
	}
	return json.Marshal(plain(f))
}

func (f *File) seal() string {
	nodes, _ := json.Marshal(f.Nodes) // they are strings and numbers
	return fmt.Sprintf("%d/%08x", f.Version, crc32.ChecksumIEEE(nodes))
}

// checkSeal refuses a version that neither a command nor the operator has given to this list. Nodes take the
// highest version that they hear of, and remember it, so one that is too high would spread and could not be taken back.
// The operator's only edit is to add 1, along with a change of the nodes.
func (f *File) checkSeal() error {
	if f.VersionSeal == "" {
		return nil
	}
	saved := File{Nodes: f.Nodes}
	if _, err := fmt.Sscanf(f.VersionSeal, "%d/", &saved.Version); err == nil {
		if edited := saved.seal() != f.VersionSeal; f.Version == saved.Version || edited && f.Version == saved.Version+1 {
			return nil
		}
	}
	return fmt.Errorf("it is damaged: its version is %d, but its versionSeal is %q. Copy the file from another machine. "+
		"If you have changed the version on purpose, delete the versionSeal", f.Version, f.VersionSeal)
}
