package backup

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"math"
	"slices"
	"strings"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/history"
	"weft.dev/weft/internal/history/catalog"
	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/format"
	"weft.dev/weft/internal/platform/objects"
	"weft.dev/weft/internal/platform/peers"
)

const (
	identityFile = "network"
	// MarkPrefix and a log's name make a file that is there for as long as the folder may hold snapshots of that log's whole length.
	// A recovery sets such snapshots aside, and deletes the mark. To copy the folder over an earlier copy does neither, and the mark tells.
	MarkPrefix = "log-"
)

// An Identity says what a backup is of. Two networks may have the same cluster file, as when all the
// sequencers lose their disks and begin anew. Only the log's name tells their positions apart.
type Identity struct {
	Settings common.Hash // of the chain ID, the number of groups and the genesis
	Log      uint64
	// FirstBlock is 0 unless a recovery has made the log. The blocks before it are those of the log that it was made from.
	FirstBlock uint64
	FirstSeq   uint64 `json:",omitempty"` // of that block's first batch
	// Past says where the logs before it have ended. It is what the log has in its roster.
	Past catalog.Ends `json:",omitempty"`
	// Former is the last log that is known to have run, until this one is. A recovery that is repeated begins from it again.
	Former *Identity `json:",omitempty"`
	// Tries are the logs that recoveries have made between Former and this one, oldest first. A survivor may yet show that one has run.
	Tries []Identity `json:",omitempty"`
}

// Alone returns the identity without the earlier ones that it holds.
func (id Identity) Alone() Identity {
	id.Former, id.Tries = nil, nil
	return id
}

func (id Identity) Lineage() catalog.Lineage { return catalog.Lineage{Log: id.Log, Past: id.Past} }

// A storedIdentity is the content of identityFile. A changed digit in Past would bring lost blocks back, so it has a checksum.
type storedIdentity struct {
	Identity
	Checksum uint32
}

func (id Identity) checksum() uint32 {
	data, _ := json.Marshal(id) // it holds only numbers
	return crc32.ChecksumIEEE(data)
}

// Knows reports whether a log is this one, or one before it.
func (id Identity) Knows(log uint64) bool {
	_, before := id.Past[log]
	return before || log == id.Log
}

// Rank is higher for a log that ran later, up to this one. It is 0 for any other.
func (id Identity) Rank(log uint64) uint64 {
	if log == id.Log {
		return math.MaxUint64
	}
	return id.Past[log]
}

func (b *Backup) SettingsHash() common.Hash { return crypto.Keccak256Hash(b.Cluster.FixedSettings()) }

// Identity refuses a folder that was made with other settings, or in a format that this binary does not know.
// If the folder is no backup yet, the error is fs.ErrNotExist.
func (b *Backup) Identity() (id Identity, _ error) {
	stored := b.Root().In(identityFile)
	if err := stored.Stat(); err != nil && stored.Spare().Stat() != nil {
		return id, fmt.Errorf("%s is no backup: %w", b.Dir, err)
	}
	if err := format.Check(b.FS, b.Dir, compat.Backup); err != nil { // without that mark, each file has its own
		return id, err
	}
	if err := stored.ReadEither(func(f Folder) (err error) { id, err = f.readIdentity(); return err }); err != nil {
		var mended []byte
		id, mended = unflip(context.Background(), stored, func(data []byte) (Identity, error) { return decodeIdentity(bytes.NewReader(data)) })
		if mended == nil {
			return id, err
		}
		b.Log.Warn("reading past a flipped bit, which the checksum gives away", "file", stored.Path)
	}
	if id.Settings != b.SettingsHash() {
		return id, Refusal{fmt.Errorf("%s is the backup of another network", b.Dir)}
	}
	return id, b.CheckMarks(id)
}

// A Refusal is about a backup that can be read, but must not be used. It is no damage.
type Refusal struct{ error }

func (b *Backup) CheckMarks(id Identity) error {
	marks, err := b.Root().Numbers(MarkPrefix)
	if i := slices.IndexFunc(marks, func(log uint64) bool { return log != id.Log }); i >= 0 {
		return Refusal{fmt.Errorf("%s has the file %s%d, so it mixes copies from before and after a recovery, and may have the lost log's state: "+
			"copy the backup again, into an empty folder", b.Dir, MarkPrefix, marks[i])}
	}
	return err
}

func (b *Backup) SaveIdentity(id Identity) error {
	return b.Root().In(identityFile).writeTwice(func(f Folder) error { return f.writeIdentity(id) })
}

func (f Folder) writeIdentity(id Identity) error {
	return f.WriteJSON(storedIdentity{id, id.checksum()})
}

func (f Folder) readIdentity() (id Identity, err error) {
	err = f.read(func(r io.Reader) (err error) { id, err = decodeIdentity(r); return err })
	return id, err
}

func decodeIdentity(r io.Reader) (Identity, error) {
	var content storedIdentity
	err := json.NewDecoder(r).Decode(&content)
	if err == nil && content.checksum() != content.Checksum {
		err = errors.New("it is damaged")
	}
	return content.Identity, err
}

// checkNotAnothers refuses a folder that is no backup, and holds anything. A backup replaces and deletes what has the names of its own parts.
func (b *Backup) checkNotAnothers() error {
	if names, err := b.Root().List(); err != nil || slices.Contains(names, identityFile) || slices.Contains(names, identityFile+spareSuffix) {
		return err
	}
	return b.CheckVacant()
}

// CheckVacant refuses a folder that holds anything.
// What is empty does not count, such as a mount point or the lock of an interrupted start. Nor do hidden names, which a backup never touches.
func (b *Backup) CheckVacant() error {
	root := b.Root()
	names, err := root.List()
	if err != nil {
		return err
	}
	slices.Sort(names)
	for _, name := range names {
		if strings.HasPrefix(name, ".") || name == "lost+found" || strings.HasPrefix(name, identityFile+".") || root.In(name).IsEmpty() {
			continue
		}
		return fmt.Errorf("%s is no backup, and holds %q: choose a new or empty folder. Nothing was changed", b.Dir, name)
	}
	return nil
}

// claim ties a new folder to the log that the network follows, or makes sure that an old one is of that log.
// From then on, any node that follows another log refuses the backup's calls.
func (b *Backup) claim(ctx context.Context, net *peers.Network) (Identity, error) {
	id, err := b.Identity()
	isNew := errors.Is(err, fs.ErrNotExist)
	if err != nil && !isNew {
		return id, err
	}
	if !isNew && b.IsOfEarlierRelease() {
		if err := CheckNoOlderNodes(ctx, net, b.Cluster.Nodes); err != nil {
			return id, err
		}
	}
	live, err := lineageOf(ctx, net)
	if err == nil && (isNew || id.Log == live.Log) {
		err = b.MarkVersion()
	}
	switch {
	case err != nil:
		return id, err
	case isNew:
		id = Identity{Settings: b.SettingsHash(), Log: live.Log, Past: live.Past}
		if err := b.SaveIdentity(id); err != nil {
			return id, err
		}
	case id.Log != live.Log:
		return id, fmt.Errorf("%s is the backup of log %016x, but the network follows log %016x: "+
			"it is another network, or its sequencers lost their disks and began anew. The backup was left as it is", b.Dir, id.Log, live.Log)
	case id.Former != nil:
		id = id.Alone()
		if err := b.SaveIdentity(id); err != nil {
			return id, err
		}
	}
	net.SetLog(id.Log)
	return id, nil
}

// lineageOf asks which log a network follows. History nodes can tell while the sequencers are down.
func lineageOf(ctx context.Context, net *peers.Network) (catalog.Lineage, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	question := &protocol.Roster{Version: math.MaxUint64} // it wants no list of nodes
	for {
		roster, err := peers.Ask(ctx, slices.Concat(net.Relays(), net.History()), protocol.WatchRoster, question, peers.Patience)
		if err != nil {
			return catalog.Lineage{}, fmt.Errorf("asking which log the network follows: %w", err)
		}
		if roster.Log != 0 {
			return catalog.LineageOf(roster), nil
		}
	}
}

// CheckLabel makes sure that a store of segments holds the backup's log, and no other.
func (id Identity) CheckLabel(ctx context.Context, store objects.Store) error {
	logs, err := id.relatedLabels(ctx, store)
	if err == nil && !slices.Equal(logs, []uint64{id.Log}) {
		err = fmt.Errorf(`history's store, %v, does not hold log %016x alone, which the backup is of: if "weft recover" was interrupted, run it again`, store, id.Log)
	}
	return err
}

// CheckRelated makes sure that a store holds the backup's log, or one before it. It may have lost its label, since each object names its log.
func (id Identity) CheckRelated(ctx context.Context, store objects.Store) error {
	if logs, err := history.Labels(ctx, store); err == nil && len(logs) == 0 && history.HoldsLog(ctx, store, id.Lineage()) {
		return nil
	}
	_, err := id.relatedLabels(ctx, store)
	return err
}

func (id Identity) relatedLabels(ctx context.Context, store objects.Store) ([]uint64, error) {
	logs, err := history.Labels(ctx, store)
	if err != nil {
		return nil, fmt.Errorf("history's store, %v: %w", store, err)
	}
	if !slices.ContainsFunc(logs, id.Knows) {
		return nil, fmt.Errorf("history's store, %v, does not hold log %016x, which the backup is of", store, id.Log)
	}
	return logs, nil
}

// TakeOver gives a store to the log. While the store has two labels, no node and no restore uses it.
func (id Identity) TakeOver(ctx context.Context, store objects.Store) error {
	if err := id.note(ctx, store); err != nil {
		return err
	}
	if err := history.AddLabel(ctx, store, id.Log); err != nil {
		return err
	}
	for log := range id.Past {
		if err := history.MarkEnded(ctx, store, log); err != nil {
			return err
		}
	}
	return history.RemoveOtherLabels(ctx, store, id.Log)
}

// SharedFolder returns the history nodes' shared store, if that is a folder which is here and holds the backup's log or one before it.
func (b *Backup) SharedFolder(ctx context.Context, id Identity) objects.Store {
	if b.Cluster.History.Store == "" || !b.CopiesHistory() {
		return nil
	}
	store, err := objects.OpenOver(b.Dialer(), b.Cluster.HistoryStore())
	if err == nil {
		err = id.CheckRelated(ctx, store)
	}
	if err != nil {
		b.Log.Warn("going by the backup's copy of history alone", "why", err)
		return nil
	}
	return store
}
