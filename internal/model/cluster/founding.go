package cluster

import (
	"path/filepath"

	"weft.dev/weft/internal/platform/durable"
)

// FoundingFolder lies beside a new network's cluster file. It has a file for each sequencer, which that uses up at its first start.
// Without one, a sequencer with an empty disk never begins a log: it can't know that the network has none.
const FoundingFolder = "founding"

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
		if err := durable.WriteFile(FoundingToken(dir, n.Name), nil, 0o600); err != nil {
			return err
		}
	}
	return nil
}
