package backup

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/platform/snapshot"
)

// checkNetwork refuses a folder that was made with another chain id, number of
// groups or genesis. With claim, it marks a new folder as this network's.
func (b *Backup) checkNetwork(claim bool) error {
	facts, err := json.Marshal([]any{b.Cluster.ChainID, b.Cluster.Groups, b.Cluster.Genesis})
	if err != nil {
		return err
	}
	want, path := crypto.Keccak256Hash(facts).Hex()+"\n", b.FS.PathJoin(b.Dir, "network")
	file, err := b.FS.Open(path)
	if errors.Is(err, fs.ErrNotExist) && claim {
		return snapshot.WriteFile(b.FS, path, func(w io.Writer) error {
			_, err := io.WriteString(w, want)
			return err
		})
	}
	if err != nil {
		return fmt.Errorf("%s is no backup: %w", b.Dir, err)
	}
	defer file.Close()
	got, err := io.ReadAll(file)
	if err == nil && string(got) != want {
		err = fmt.Errorf("%s is the backup of another network", b.Dir)
	}
	return err
}
