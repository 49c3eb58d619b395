package backup

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/platform/format"
	"weft.dev/weft/internal/platform/snapshot"
)

// checkNetwork refuses a folder that was made with another chain id, number of
// groups or genesis, or in a format that this binary does not know. With claim, it marks a new folder as this network's.
func (b *Backup) checkNetwork(claim bool) error {
	facts, err := json.Marshal([]any{b.Cluster.ChainID, b.Cluster.Groups, b.Cluster.Genesis})
	if err != nil {
		return err
	}
	want, path := crypto.Keccak256Hash(facts).Hex()+"\n", b.FS.PathJoin(b.Dir, "network")
	file, err := b.FS.Open(path)
	if errors.Is(err, fs.ErrNotExist) && claim {
		if err := format.Claim(b.FS, b.Dir, compat.Backup); err != nil {
			return err
		}
		return snapshot.WriteFile(b.FS, path, func(w io.Writer) error {
			_, err := io.WriteString(w, want)
			return err
		})
	}
	if err != nil {
		return fmt.Errorf("%s is no backup: %w", b.Dir, err)
	}
	defer file.Close()
	version, err := format.Of(b.FS, b.Dir)
	if err := cmp.Or(err, compat.Backup.Check(version)); err != nil {
		return fmt.Errorf("%s: %w", b.Dir, err)
	}
	got, err := io.ReadAll(file)
	if err == nil && string(got) != want {
		err = fmt.Errorf("%s is the backup of another network", b.Dir)
	}
	return err
}
