// Holders gives a load's hot token the balance slots of hundreds of millions of accounts, for "weft bench --holders".
// It writes the stores of the token's hosts before their first start. A holder takes 51 bytes of disk, and 36 of memory meanwhile.
//
//	scripts/cluster.sh lay-out … -- --import lab/holders/genesis.json
//	holders -cluster F [-machines A,B,C] prepare     once, before the layout is copied
//	holders -cluster F -holders N -machine A -dir D fill     on each machine that prepare has named
//	weft bench --cluster F --workload hot-pool --seed 1 --holders N
//
// The network is then like one that has imported those slots, and whose group has lost its part of the import: a wiped host
// copies a replica's store, and "weft verify" and backups refuse. journal/large-state.md says why the import itself is not used.
package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/host"
	"weft.dev/weft/internal/host/store"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/genesis"
	"weft.dev/weft/internal/model/placement"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/lab/workload"
)

var (
	path     = flag.String("cluster", "", "the cluster file")
	seed     = flag.Uint64("seed", 1, "as for weft bench")
	count    = flag.Int("holders", 1_000_000, "for fill: as for weft bench")
	dir      = flag.String("dir", "", "for fill: as for weft up")
	machine  = flag.String("machine", "", "for fill: as for weft up")
	machines = flag.String("machines", "", "for prepare: move the token's hosts to these machines, in the order of their zones' names")
)

func main() {
	flag.Parse()
	debug.SetGCPercent(10) // nearly all of the heap is slots, which stay
	if err := run(context.Background()); err != nil {
		log.Fatal(err)
	}
}

// A tokenGroup is the group that will host the hot token.
type tokenGroup struct {
	file    *cluster.File
	holders *workload.Holders
	group   entry.Group
	hosts   []*cluster.Node // in file
	// withheld has the group's part of the import. That lacks the slots, so no host may find it and begin from it.
	withheld genesis.Folder
}

func run(ctx context.Context) error {
	file, err := cluster.Load(*path)
	if err != nil {
		return err
	}
	if file.Import == "" {
		return errors.New("lay the network out with --import lab/holders/genesis.json")
	}
	if *count < 1 || *count > workload.MostHolders {
		return fmt.Errorf("-holders must be from 1 to %d", workload.MostHolders)
	}
	g := tokenGroup{file: file, holders: workload.NewHolders(*seed, *count)}
	g.group, g.withheld = placement.ByHash(g.holders.Token, file.Groups), genesis.In(vfs.Default, filepath.Join(file.Folder(), "withheld"), file)
	for i, n := range file.Nodes {
		if n.Role == cluster.Host && n.Group == g.group {
			g.hosts = append(g.hosts, &file.Nodes[i])
		}
	}
	switch command := strings.Join(flag.Args(), " "); {
	case command == "prepare":
		return g.prepare(ctx, strings.FieldsFunc(*machines, func(r rune) bool { return r == ',' }))
	case command == "fill" && *dir != "":
		return g.writeStore(ctx, *machine, *dir, *count)
	}
	return errors.New("end the flags with prepare, or with fill, which needs -dir")
}

func (g *tokenGroup) prepare(ctx context.Context, machines []string) error {
	if len(machines) > 0 && len(machines) != len(g.hosts) {
		return fmt.Errorf("-machines must name %d, one for each host", len(g.hosts))
	}
	slices.SortStableFunc(g.hosts, func(a, b *cluster.Node) int { return cmp.Compare(a.Zone, b.Zone) })
	for i, n := range g.hosts {
		if len(machines) > 0 {
			n.Addr, n.Ops = strings.Replace(n.Addr, n.Machine(), machines[i], 1), strings.Replace(n.Ops, n.Machine(), machines[i], 1)
		}
		fmt.Println(n.Name, n.Machine(), n.Zone)
	}
	imported, part := genesis.Beside(g.file), genesis.GroupPart(g.group)
	if err := cmp.Or(g.withheld.Fetch(ctx, part, imported.Send), g.file.Validate()); err != nil {
		return err
	}
	return errors.Join(os.RemoveAll(imported.Path(part)), g.file.Save(*path))
}

func (g *tokenGroup) writeStore(ctx context.Context, machine, dir string, count int) error {
	i := slices.IndexFunc(g.hosts, func(n *cluster.Node) bool { return n.Machine() == machine })
	if i < 0 {
		return fmt.Errorf("the machine %q has no host of the token's group, which is %d", machine, g.group)
	}
	folder, began := filepath.Join(launch.NodeFolder(dir, g.hosts[i].Name), host.StateFolder), time.Now()
	if err := cmp.Or(os.MkdirAll(filepath.Dir(folder), 0o700), os.Mkdir(folder, 0o700)); err != nil {
		return err
	}
	s, err := store.Open(vfs.Default, folder, store.Options{Group: g.group})
	if err != nil {
		return err
	}
	if err = s.Begin(ctx, g.file, g.group, g.withheld); err == nil {
		err = fill(ctx, s, g.holders, count, count/slotsPerTable+1)
	}
	size := s.DiskBytes()
	if err := errors.Join(err, s.Close()); err != nil {
		return errors.Join(err, os.RemoveAll(folder))
	}
	fmt.Printf("%s has %d holders' slots, in %.2f GB, after %v\n", g.hosts[i].Name, count, float64(size)/1e9, time.Since(began).Round(time.Second))
	return nil
}
