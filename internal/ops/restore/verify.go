package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/history"
	"weft.dev/weft/internal/history/catalog"
	"weft.dev/weft/internal/history/remote"
	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/host/store"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/backup"
	"weft.dev/weft/internal/ops/verify"
	"weft.dev/weft/internal/platform/health"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/platform/wait"
)

const (
	// hostPatience is how long a host may give no page before it counts as unchecked.
	hostPatience = 30 * time.Second
	// sealPatience is how long history is given to seal the log's last blocks.
	sealPatience = 5 * time.Second
	// prunePositions bounds the past that a rehearsal keeps on disk.
	prunePositions = 1 << 18
)

// A rehearsal is a group's store, restored beside the running network.
type rehearsal struct {
	verify.Audit // its Position is the store's
	*backup.Backup
	group   entry.Group
	store   *store.Store
	sealed  *catalog.Catalog // the running network's
	runners []*history.Runner
}

// Verify restores a group in a scratch folder, from the backup's last snapshot and the running network's history, and compares the group's hosts with that.
// Each entry since the snapshot must give history's receipt, and must have run on the values that the group then had. Each host must have the
// same keys, and the same digest of all outcomes. Its memory does not grow with the state. It needs the backup's Network, and only reads the backup.
func Verify(ctx context.Context, b *backup.Backup, g entry.Group, scratch backup.Folder) (_ *verify.Audit, err error) {
	id, err := b.Identity()
	if err != nil {
		return nil, err
	}
	if len(b.Network.Hosts(g)) == 0 {
		return nil, fmt.Errorf("there is no group %d", g)
	}
	b.Network.SetLog(id.Log)
	state, l := scratch.In("state"), b.LoadLedger(id)
	r := &rehearsal{Backup: b, group: g, sealed: catalog.New(remote.Store(b.Network), b.Cluster)}
	if err := r.awaitHistory(ctx); err != nil {
		return nil, fmt.Errorf("asking the network for the history of log %016x, which the backup is of: %w", id.Log, err)
	}
	indexed := catalog.New(remote.WithIndexes(b.Network), b.Cluster) // an idle group's snapshot may end in a block that is dropped
	if err := indexed.Refresh(ctx, false); err != nil {
		return nil, err
	}
	from, err := takeOut(ctx, backup.Past{Backup: b, Sealed: indexed, Lineage: id.Lineage(), End: r.sealed.End()}, l, g, state, b.FindImport(scratch))
	if err != nil {
		return nil, err
	}
	idleThrough, err := backup.CheckGroupFrom(ctx, indexed, l, g, from)
	if err != nil {
		return nil, err
	}
	if r.store, err = store.Open(state.FS, state.Path, store.Options{Log: b.Log, Group: g, Unfiltered: true}); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, r.store.Close()) }()
	r.Position, r.runners = max(from, min(idleThrough, r.sealed.End().Last)), b.NewRunners(r.sealed, l)
	if err := errors.Join(r.store.Apply(nil, r.Position), r.replay(ctx)); err != nil {
		return nil, err
	}
	for _, host := range b.Network.Hosts(g) {
		if err := r.compare(ctx, host); ctx.Err() != nil {
			return nil, ctx.Err()
		} else if err != nil {
			r.Unchecked = append(r.Unchecked, fmt.Sprintf("%s: %v", host.Name, err))
		}
	}
	return &r.Audit, nil
}

// awaitHistory has history seal the log up to its present end, if that is quick. Whatever it has by then will do.
func (r *rehearsal) awaitHistory(ctx context.Context) error {
	soon, cancel := context.WithTimeout(ctx, sealPatience)
	defer cancel()
	head, unknown := r.Network.Latest(soon)
	for {
		if err := r.sealed.Refresh(ctx, false); err != nil || unknown != nil || r.sealed.End().LastBlock >= head.Block {
			return err
		}
		if health.AskAll(r.Network.History(), protocol.SealThrough, &protocol.BlockRequest{Number: head.Block}); !wait.For(soon, sealPatience/50) {
			return ctx.Err()
		}
	}
}

// replay brings the store to the end of the history that is known.
func (r *rehearsal) replay(ctx context.Context) error {
	for end, shown := r.sealed.End().Last, time.Now(); r.Position < end; {
		records, through, err := r.sealed.Share(ctx, r.group, r.Position)
		if err != nil {
			return err
		}
		results, err := backup.RunRecords(ctx, r.runners, r.group, records, entry.Forever)
		if err == nil {
			err = r.store.Apply(results, through)
		}
		for i := 0; i < len(records) && err == nil; i++ {
			err = r.checkInputs(records[i])
		}
		if err == nil && through > r.store.Oldest()+prunePositions {
			err = r.store.Prune(through)
		}
		if err != nil {
			return err
		}
		if r.Position = through; time.Since(shown) > backup.ShowEvery {
			r.Log.Info("replaying history", "position", through, "of", end)
			shown = time.Now()
		}
	}
	return nil
}

// checkInputs takes a record that has just been applied. The inputs from other groups are checked when those are verified.
func (r *rehearsal) checkInputs(record *segment.Record) error {
	e := record.Entry
	if r.Sealed++; record.Verdict == entry.Void {
		r.Void++
		return nil
	}
	r.Replayed, r.Inputs = r.Replayed+1, r.Inputs+1
	for i, input := range record.Work().Inputs {
		c := &e.Claims[i]
		if c.Group != r.group {
			continue
		}
		if had, err := r.store.Get(c.Key, e.Position-1); err != nil {
			return err
		} else if had != input {
			r.Mismatches.Addf("position %d ran on %v at %v; the replay has %v", e.Position, input, c.Key, had)
		}
	}
	return nil
}

// compare reads all of a host's keys. That may take longer than the host keeps a position, so each page is compared at the replay's position of the moment.
func (r *rehearsal) compare(ctx context.Context, host *peers.Member) error {
	hasTally := false
	for next, shown := new(entry.Key), time.Now(); next != nil || !hasTally; {
		var err error
		if !hasTally {
			err = r.compareTally(ctx, host)
			hasTally = err == nil
		} else {
			next, err = r.comparePage(ctx, host, next)
		}
		if before := r.Position; rpc.CodeOf(err) == rpc.Pruned {
			if failure := cmp.Or(r.awaitHistory(ctx), r.replay(ctx)); failure != nil || r.Position > before {
				err = failure
			}
		}
		if err != nil {
			return err
		}
		if time.Since(shown) > backup.ShowEvery {
			r.Log.Info("comparing", "host", host.Name, "values", r.Values)
			shown = time.Now()
		}
	}
	r.Hosts++
	return nil
}

func askHost[Request, Reply any](ctx context.Context, host *peers.Member, method *rpc.Method[Request, Reply], request *Request) (*Reply, error) {
	ctx, cancel := context.WithTimeout(ctx, hostPatience)
	defer cancel()
	return peers.Ask(ctx, []*peers.Member{host}, method, request, peers.Patience)
}

func (r *rehearsal) compareTally(ctx context.Context, host *peers.Member) error {
	if _, err := askHost(ctx, host, protocol.Outcomes, &protocol.OutcomesRequest{After: r.Position, Last: r.Position}); err != nil { // which waits for the host
		return err
	}
	stock, err := askHost(ctx, host, protocol.Stock, &protocol.StockRequest{At: r.Position})
	if err != nil {
		return err
	} else if stock.At != r.Position {
		return protocol.PrunedState(r.Position, stock.Oldest)
	}
	own, err := r.store.Tally(r.Position)
	if r.Outcomes += int(own.Results); err == nil && own != stock.Tally {
		r.Mismatches.Addf("up to position %d, %s has the digests %+v; the replay has %+v", r.Position, host.Name, stock.Tally, own)
	}
	return err
}

// comparePage returns where the next page begins: nil after the last, and the same key after a failure.
func (r *rehearsal) comparePage(ctx context.Context, host *peers.Member, start *entry.Key) (*entry.Key, error) {
	page, err := askHost(ctx, host, protocol.Scan, &protocol.ScanRequest{At: r.Position, Start: *start})
	if err != nil {
		return start, err
	}
	theirs := make(map[entry.Key]common.Hash, len(page.Keys))
	for i, key := range page.Keys {
		theirs[key] = page.Values[i]
	}
	isInPage := func(key *entry.Key) bool {
		return key != nil && (page.Next == nil || verify.CompareKeys(*key, *page.Next) < 0)
	}
	for next := start; isInPage(next); {
		own, err := r.store.Scan(&protocol.ScanRequest{At: r.Position, Start: *next})
		if err != nil {
			return start, err
		}
		for i, key := range own.Keys {
			if isInPage(&key) && theirs[key] != own.Values[i] {
				r.Mismatches.Addf("%s has %v at %v; the replay has %v", host.Name, theirs[key], key, own.Values[i])
			}
			delete(theirs, key)
		}
		next = own.Next
	}
	for key, value := range theirs {
		r.Mismatches.Addf("%s has %v at %v; the replay has nothing", host.Name, value, key)
	}
	r.Values += len(page.Keys)
	return page.Next, nil
}
