package recovery

import (
	"context"
	"fmt"
	"net"
	"slices"
	"strconv"

	"golang.org/x/sync/errgroup"

	"weft.dev/weft/internal/history"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/ops/backup"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/sockets"
)

// checkOwnFile asks if the cluster file may be that of another network with the same genesis. No such file names its log.
// But two networks can't listen at one address, so one node that the backup or a survivor knows at the file's address confirms it.
func (r *recovery) checkOwnFile(ctx context.Context) error {
	if r.SameNetwork {
		return nil
	}
	given := r.GivenNodes
	if given == nil {
		given = r.Cluster.Nodes
	}
	var contradicting any // the last that knows nodes, and none of the file's
	confirms := func(source any, known []cluster.Node) bool {
		if len(known) > 0 {
			contradicting = source
		}
		return slices.ContainsFunc(known, func(k cluster.Node) bool {
			return slices.ContainsFunc(given, func(n cluster.Node) bool { return n.Addr == k.Addr })
		})
	}
	var saved cluster.File
	if r.Root().In(cluster.FileName).ReadEither(func(f backup.Folder) error { return f.ReadJSON(&saved) }) == nil && confirms(r.Dir, saved.Nodes) {
		return nil
	}
	for _, survivor := range r.Logs {
		folders, _ := nodeFolders(backup.Folder{FS: survivor.FS, Path: survivor.Dir}) // the recovery has reported that
		for _, f := range folders {
			if roster := configOf(r.Backup, f).Folder().Roster(); roster != nil && confirms(f.Path, roster.Nodes) {
				return nil
			}
		}
	}
	for _, store := range r.stores {
		writers, err := history.Writers(ctx, store)
		if err != nil {
			return fmt.Errorf("history's store, %v: %w", store, err)
		}
		if slices.ContainsFunc(given, func(n cluster.Node) bool { return slices.Contains(writers, history.WriterMark(n)) }) {
			return nil
		} else if len(writers) > 0 {
			contradicting = store
		}
	}
	if contradicting != nil {
		return askSameNetwork(contradicting)
	}
	return nil
}

// checkStopped fails if a node that could extend the old log or its history may still run.
func checkStopped(ctx context.Context, network sockets.Network, file *cluster.File) error {
	var probes errgroup.Group
	for _, n := range slices.Concat(file.WithRole(cluster.Sequencer), file.WithRole(cluster.History)) {
		probes.Go(func() error { return node.CheckStopped(ctx, network, file, n) })
	}
	if err := probes.Wait(); err != nil {
		return fmt.Errorf("%w: stop the old network first. Nothing was changed", err)
	}
	return nil
}

// withHostsFor adds hosts for the groups that have none. They go beside those of the first group, on their machines' next ports.
func withHostsFor(groups []entry.Group, nodes []cluster.Node) (_ []cluster.Node, added []entry.Group) {
	all, taken, lastPort := slices.Clone(nodes), map[string]bool{}, map[string]int{}
	for _, n := range nodes {
		taken[n.Name] = true
		for _, addr := range n.Addrs() {
			taken[addr] = true
			if _, digits, _ := net.SplitHostPort(addr); addr != n.RPC {
				port, _ := strconv.Atoi(digits) // the list is valid
				lastPort[n.Machine()] = max(lastPort[n.Machine()], port)
			}
		}
	}
	firstFree := func(candidate func(int) string) string {
		i := 0
		for taken[candidate(i)] {
			i++
		}
		taken[candidate(i)] = true
		return candidate(i)
	}
	model := nodes[slices.IndexFunc(nodes, func(n cluster.Node) bool { return n.Role == cluster.Host })].Group
	for _, g := range groups {
		if slices.ContainsFunc(nodes, func(n cluster.Node) bool { return n.Role == cluster.Host && n.Group == g }) {
			continue
		}
		added = append(added, g)
		for _, n := range nodes {
			if n.Role != cluster.Host || n.Group != model || n.Archive {
				continue
			}
			machine := n.Machine()
			address := func(i int) string { return net.JoinHostPort(machine, strconv.Itoa(lastPort[machine]+1+i)) }
			n.Name = firstFree(func(i int) string { return fmt.Sprintf("%s-%d-%d", cluster.Host, g, i) })
			n.Group, n.Addr, n.Ops = g, firstFree(address), firstFree(address)
			all = append(all, n)
		}
	}
	return all, added
}

// WithNewestNodes returns the cluster file from which a recovery with these survivors begins.
func WithNewestNodes(ctx context.Context, b *backup.Backup, survivors Options) *cluster.File {
	id, _, _ := identify(ctx, b, survivors) // the recovery reports that
	file, _ := newestList(b, id, survivors.Logs)
	return file
}

// newestList returns the backup's cluster file with any newer list of nodes that a survivor has, and that survivor's folder.
// On an old list the new network would lack the nodes that were added since, and wait for machines that are gone.
// An earlier log's list does not count, since the recovery that ended that log may have chosen other machines.
func newestList(b *backup.Backup, id backup.Identity, survivors []backup.NodeFolder) (file *cluster.File, from string) {
	file = b.Cluster
	for _, given := range survivors {
		folders, _ := nodeFolders(backup.Folder{FS: given.FS, Path: given.Dir}) // the recovery reports that
		for _, f := range folders {
			roster := configOf(b, f).Folder().Roster()
			if roster == nil || roster.Log != id.Log || roster.Version <= file.Version {
				continue
			}
			newer := *b.Cluster
			roster.CopyTo(&newer)
			newer.Nodes = slices.Clone(roster.Nodes)
			for i, n := range newer.Nodes {
				if saved, err := b.Cluster.Node(n.Name); err == nil && saved.Addr == n.Addr {
					newer.Nodes[i].RPC = saved.RPC // see withServedPorts
				}
			}
			if newer.Validate() != nil { // another node may have such a port now
				newer.Nodes = roster.Nodes
			}
			if newer.Validate() == nil {
				file, from = &newer, f.Path
			}
		}
	}
	return file, from
}
