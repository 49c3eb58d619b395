package main

import (
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"weft.dev/weft/internal/history/objects"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/backup"
	"weft.dev/weft/internal/ops/deploy"
	"weft.dev/weft/internal/platform/certs"
)

const recoverHelp = `Begin to bring back a whole network, after most of its sequencers have lost their disks.

It ends the old log where history does, and says which position that is. The backup and history's
store then belong to a new log that goes on from there, and --out gets a cluster file with new
certificates, so that no node of the old network can join. Then run "weft restore" on each machine.
docs/recovery.md has every step.`

func recoverCommand() *cobra.Command {
	var from, out, machinesFile string
	var folders []string
	var ports deploy.Ports
	cmd := &cobra.Command{Use: "recover --from FOLDER --out FOLDER", Short: "Begin to bring back a whole network from a backup", Long: recoverHelp, Args: cobra.NoArgs}
	requiredFlag(cmd, &from, "from", "the backup's folder")
	requiredFlag(cmd, &out, "out", "a new folder for the cluster file and the certificates")
	cmd.Flags().StringVar(&machinesFile, "machines", "", `a list of other machines, as for "weft init" (default: the old names, addresses and ports)`)
	cmd.Flags().StringSliceVar(&folders, "history", nil, "a history node's store that has survived, and may be further than the backup; may be repeated")
	portFlags(cmd, &ports)

	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		b, err := openBackup(filepath.Join(from, cluster.FileName), from)
		if err != nil {
			return err
		}
		next := *b.Cluster
		if machinesFile != "" {
			if next.Nodes, err = placeAgain(b.Cluster, machinesFile, ports); err != nil {
				return err
			}
		}
		var surviving []objects.Store
		for _, folder := range folders {
			store, err := objects.Open(folder)
			if err != nil {
				return err
			}
			surviving = append(surviving, store)
		}
		if _, err := os.Stat(certs.Beside(filepath.Join(out, cluster.FileName))); err == nil {
			return fmt.Errorf("%s has certificates, which may be the old network's: choose another folder", out)
		}
		if err := deploy.Prepare(out, &next); err != nil {
			return err
		}
		recovery, err := b.Recover(cmd.Context(), surviving)
		if err != nil {
			return err
		}
		if err := deploy.Write(out, &next); err != nil {
			return err
		}
		printRecovery(recovery, from, out)
		return nil
	}
	return cmd
}

// placeAgain lays out as many nodes of each role on other machines.
func placeAgain(file *cluster.File, machinesFile string, ports deploy.Ports) ([]cluster.Node, error) {
	machines, err := readMachines(machinesFile)
	if err != nil {
		return nil, err
	}
	deploy.HistoryNodes(machines) // if no machine is meant for them, any may take them
	shape := file.Shape()
	for _, n := range file.WithRole(cluster.Host) { // groups may have been added
		shape.Groups = max(shape.Groups, int(n.Group)+1)
	}
	return deploy.Place(machines, shape, ports)
}

func printRecovery(r *backup.Recovery, from, out string) {
	clock := func(t time.Time) string { return t.UTC().Format(time.DateTime + " MST") }
	fmt.Printf("Recovered up to position %d, the end of block %d, of %s.\n", r.Position, r.Block, clock(r.Time))
	fmt.Println("Every transaction after that is lost, even if it had a receipt. Its sender may send it again.")
	if r.Known > r.Position {
		fmt.Printf("The old log had reached position %d at least.\n", r.Known)
	}
	if r.Unfinished > 0 {
		fmt.Printf("%d saved transactions had not run by then, and will run when the network starts.\n", r.Unfinished)
	}
	fmt.Printf("Teams and API keys are as of %s. Repeat any later change, above all a key's revocation.\n", clock(r.TeamsTime))
	fmt.Printf(`
Keep %[1]s safe: it holds every key. Copy %[1]s/machines/MACHINE to /etc/weft on each machine, and there run
  weft restore --cluster /etc/weft/cluster.json --from %[2]s --machine MACHINE --dir /var/lib/weft
before you start its nodes. docs/recovery.md has every step.
`, out, from)
}
