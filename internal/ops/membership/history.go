package membership

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/health"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/wait"
)

const (
	// mendTime lets a history node copy what it lacks, or has just found damaged.
	mendTime = 10 * time.Second
	// blocksPerReport is an hour of the log.
	blocksPerReport = 36_000
)

// Check fails if a node's disk may have the last whole copy of history, or of a group's old state. It changes nothing.
func (e *Editor) Check(ctx context.Context, name string) error {
	if _, err := e.File.Node(name); err != nil {
		return err
	}
	if err := e.findKeeper(ctx, &protocol.ChangeRequest{Remove: name}); err != nil {
		return err
	}
	fmt.Fprintf(e.out, "%s has no last copy of history or of old state.\n", name)
	return nil
}

// findKeeper names in a request the node that has what would go with the one that is removed, if any is needed.
func (e *Editor) findKeeper(ctx context.Context, request *protocol.ChangeRequest) (err error) {
	if request.Keeper, err = e.checkHistory(ctx, request.Remove); err != nil {
		return err
	}
	return e.checkArchive(ctx, request)
}

// checkHistory makes sure, before a history node with a store of its own goes, that another has read all of its own copy through.
// It returns that node's name. The leader then checks that it is still there, and that its copy reaches to where the relays begin.
// The leader can't wait for the reading, which may take hours.
func (e *Editor) checkHistory(ctx context.Context, name string) (keeper string, _ error) {
	if n, _ := e.File.Node(name); n.Role != cluster.History || e.File.History.Store != "" {
		return "", nil
	}
	nodes := e.network.History()
	claims := health.AskAll(nodes, protocol.Sealed, &protocol.None{})
	var fewestUnindexed uint64 // a node that is down may have the only index of dropped blocks
	if leaving := claims[name]; leaving != nil && leaving.Confirmed {
		fewestUnindexed = leaving.Unindexed
	}
	// The aim is the furthest that any node reached when one of the others first answered.
	last, aimed := furthest(claims), false
	others := slices.DeleteFunc(slices.Clone(nodes), func(m *peers.Member) bool { return m.Name == name })
	read, why := map[string]uint64{}, errors.New("there is no other")
	for movedAt := time.Now(); len(others) > 0 && time.Since(movedAt) < mendTime && wait.For(ctx, pollInterval); {
		why, claims = nil, health.AskAll(others, protocol.Sealed, &protocol.None{})
		for _, m := range others {
			err := checkClaim(m, claims[m.Name], fewestUnindexed)
			if err == nil && !aimed { // its own end too, since a claim stops short of a fault that may be mended by the time the leader looks
				last, aimed = max(last, furthest(claims), claims[m.Name].EndBlock), true
			}
			if before := max(read[m.Name], e.File.GenesisBlock); err == nil {
				if read[m.Name], err = e.readThrough(ctx, m, before, last); read[m.Name] > before {
					movedAt = time.Now()
				}
			}
			if err == nil { // the reading passes over an index that has been set aside meanwhile
				err = checkClaim(m, health.AskAll([]*peers.Member{m}, protocol.Sealed, &protocol.None{})[m.Name], fewestUnindexed)
			}
			if err == nil {
				return m.Name, nil
			}
			why = errors.Join(why, err)
		}
	}
	return "", fmt.Errorf("refused: without %s old receipts could be lost, as no other history node has a whole copy: %w", name, errors.Join(why, ctx.Err()))
}

// readThrough has a history node read its blocks after one, up to another. It returns the last that was whole.
func (e *Editor) readThrough(ctx context.Context, m *peers.Member, read, last uint64) (_ uint64, err error) {
	for err == nil && read < last {
		blocks := protocol.ReadThroughRequest{First: read + 1, Last: min(read+blocksPerReport, last), Dropped: true}
		if read, err = peers.ReadThrough(ctx, m, blocks); read >= blocks.First {
			fmt.Fprintf(e.out, "%s has read its copy of history through, up to block %d of %d.\n", m.Name, read, last)
		}
	}
	return read, err
}

func checkClaim(m *peers.Member, claim *protocol.SealedReply, mostUnindexed uint64) error {
	switch {
	case claim == nil || !claim.Confirmed:
		return fmt.Errorf("%s does not answer for its store", m.Name)
	case claim.Unindexed > mostUnindexed:
		return fmt.Errorf("%s has no index of %d blocks", m.Name, claim.Unindexed)
	}
	return nil
}

func furthest(claims map[string]*protocol.SealedReply) (block uint64) {
	for _, claim := range claims {
		block = max(block, claim.Block)
	}
	return block
}
