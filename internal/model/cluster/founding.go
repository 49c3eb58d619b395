package cluster

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"weft.dev/weft/internal/platform/durable"
)

// FoundingFolder lies beside a new network's cluster file. It has a file for each sequencer, which that uses up at its first start.
// Without one, a sequencer with an empty disk never begins a log: it can't know that the network has none.
const FoundingFolder = "founding"

// FoundingReadme is in that folder on every machine, and means nothing to a node.
const FoundingReadme = FoundingFolder + "/README"

// FoundingToken returns the path of a sequencer's file, given the folder of the cluster file.
func FoundingToken(dir, sequencer string) string {
	return filepath.Join(dir, FoundingFolder, sequencer)
}

// AllowFounding writes the files of the sequencers among some nodes. It is only for a network that has never run.
func AllowFounding(dir string, nodes []Node) error {
	for _, n := range nodes {
		if n.Role != Sequencer {
			continue
		}
		if err := durable.MkdirAll(filepath.Join(dir, FoundingFolder), 0o700); err != nil {
			return err
		}
		if err := os.RemoveAll(HomeNote(dir, n.Name)); err != nil { // which would void the token
			return err
		}
		if err := durable.WriteFile(FoundingToken(dir, n.Name), nil, 0o600); err != nil {
			return err
		}
	}
	return nil
}

const noteSuffix = ".nodes"

// HomeNote returns the path at which a sequencer notes that it has had a log.
// It is beside the token, since that is the one place apart from its disk where it may write.
func HomeNote(dir, sequencer string) string { return FoundingToken(dir, sequencer) + noteSuffix }

// ForbidFounding deletes the tokens beside a cluster file, but no HomeNote.
func ForbidFounding(dir string) error {
	folder := filepath.Join(dir, FoundingFolder)
	isNote := func(file os.DirEntry) bool { return strings.Contains(file.Name(), noteSuffix) }
	files, err := os.ReadDir(folder)
	if !slices.ContainsFunc(files, isNote) {
		return os.RemoveAll(folder)
	}
	for _, token := range slices.DeleteFunc(files, isNote) {
		err = errors.Join(err, os.RemoveAll(filepath.Join(folder, token.Name())))
	}
	return err
}
