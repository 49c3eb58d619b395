package teamadmin

import (
	"context"
	"errors"
	"fmt"
	"path"
	"strings"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/platform/objects"
	"weft.dev/weft/internal/platform/peers"
)

// revokedDirectory, in history's store, has the revocations that history could not seal. An object's name says all: the key's digest, and its team.
const revokedDirectory = "revoked"

// Preserve returns once a recovery would find that some keys are revoked. If history can't seal that, it writes to history's store itself.
func Preserve(ctx context.Context, n *peers.Network, clusterFile, team string, keys []common.Hash) error {
	unsealed := Seal(ctx, n)
	if unsealed == nil || len(keys) == 0 { // a repeated command no longer knows the keys
		return unsealed
	}
	file, err := cluster.Load(clusterFile)
	if err != nil || file.HistoryStore() == "" {
		return errors.Join(unsealed, err)
	}
	ctx, cancel := context.WithTimeout(ctx, sealWait)
	defer cancel()
	store, err := objects.OpenOver(n.Sockets(), file.HistoryStore())
	for i := 0; i < len(keys) && err == nil; i++ {
		err = store.Put(ctx, fmt.Sprintf("%s/%x-%s", revokedDirectory, keys[i], team), strings.NewReader("\n"), 1)
	}
	if err != nil {
		return fmt.Errorf("%w, and this machine can't write to its store: %w", unsealed, err)
	}
	return nil
}

// Preserved returns the revocations that Preserve has written to a store.
func Preserved(ctx context.Context, store objects.Store) (revocations []entry.TeamSettings, _ error) {
	listed, err := store.List(ctx, revokedDirectory, "")
	for _, object := range listed {
		if digest, team, ok := strings.Cut(path.Base(object.Name), "-"); ok {
			revocations = append(revocations, entry.TeamSettings{Name: team, Revoked: []common.Hash{common.HexToHash(digest)}})
		}
	}
	return revocations, err
}
