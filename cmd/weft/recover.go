package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/layout"
	"weft.dev/weft/internal/ops/backup"
	"weft.dev/weft/internal/ops/deploy"
	"weft.dev/weft/internal/ops/recovery"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/durable"
	"weft.dev/weft/internal/platform/objects"
)

const recoverHelp = `Begin to bring back a whole network, after most of its sequencers have lost their disks.

It ends the old log after all that the backup, history and the survivors have, and says which position that is.
Name every node's or machine's folder that is left with --log. Relays and sequencers have what history had not sealed.
With --until it ends the log earlier, as before a mistake.
Without a backup, give any machine's cluster file with --cluster, and a new folder with --from, which becomes one.
If it can't tell something that matters, it stops before it changes anything, and names the flag that answers.
The backup and history's store then belong to a new log that goes on from there, and --out gets a
cluster file with new certificates, so that no node of the old network can join.
Then run "weft restore" on each machine. docs/recovery.md has every step.`

func recoverCommand() *cobra.Command {
	var from, out, clusterFile, machinesFile, until, uploads string
	var folders, logs []string
	var options recovery.Options
	var ports layout.Ports
	cmd := &cobra.Command{Use: "recover --from FOLDER --out FOLDER", Short: "Begin to bring back a whole network, from a backup or from surviving disks", Long: recoverHelp, Args: cobra.NoArgs}
	requiredFlag(cmd, &from, "from", "the backup's folder, or a new one if there is no backup")
	cmd.Flags().StringVar(&clusterFile, "cluster", "", "the lost network's cluster file, from any machine (default: the backup's)")
	requiredFlag(cmd, &out, "out", "a new folder for the cluster file and the certificates")
	cmd.Flags().StringVar(&machinesFile, "machines", "", `a list of other machines, as for "weft init" (default: the old names, addresses and ports)`)
	cmd.Flags().StringSliceVar(&folders, "history", nil, "a history node's store that has survived, and may be further than the backup; may be repeated")
	cmd.Flags().StringSliceVar(&logs, "log", nil, "the folder of a node that has survived, or of its machine; may be repeated")
	cmd.Flags().BoolVar(&options.UntilGap, "until-gap", false, "if blocks are missing or damaged everywhere, recover up to them and give up all that follows")
	cmd.Flags().BoolVar(&options.JoinGaps, "join-gaps", false, "vouch that the log has never forked or gone back, where no hash links old blocks, a snapshot or a host's state to its end")
	cmd.Flags().BoolVar(&options.WithoutTeams, "without-teams", false, "if nothing has all the teams, go on with what history shows of them, and no API keys")
	cmd.Flags().BoolVar(&options.First, "first-recovery", false, "vouch that no network has been started from another recovery of this log")
	cmd.Flags().BoolVar(&options.SameGenesis, "same-genesis", false, "if nothing names the lost network's genesis, vouch that the cluster file has it")
	cmd.Flags().BoolVar(&options.SameNetwork, "same-network", false, "if the cluster file has none of the addresses that the survivors know, vouch that it is the lost network's")
	cmd.Flags().BoolVar(&options.Recompute, "recompute", false, "where a receipt that was given differs from this machine's run of the transaction, keep this machine's")
	cmd.Flags().StringVar(&until, "until", "", "give up all after this position, or from this time on, such as 2027-01-10T09:30:00Z")
	movedUploadsFlag(cmd, &uploads)
	portFlags(cmd, &ports)

	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if err := checkApart(from, out); err != nil {
			return err
		}
		b, err := openForRecovery(from, clusterFile)
		if err == nil && cmd.Flags().Changed("until") {
			options.Until, err = recovery.ParseTarget(until)
		}
		if err != nil {
			return err
		}
		b.Uploads = uploads
		for _, folder := range logs {
			options.Logs = append(options.Logs, backup.NodeFolder{FS: vfs.Default, Dir: folder})
		}
		for _, folder := range folders {
			store, err := objects.Open(folder)
			if err != nil {
				return err
			}
			if strings.HasPrefix(folder, "s3://") {
				store = objects.WithDeadlines(store)
			}
			options.Stores = append(options.Stores, store)
		}
		next := *recovery.WithNewestNodes(cmd.Context(), b, options)
		if machinesFile != "" {
			if next.Nodes, next.Machines, err = placeAgain(&next, machinesFile, ports); err != nil {
				return err
			}
			options.Nodes, options.Machines = next.Nodes, next.Machines
		}
		path, unfinished := filepath.Join(out, cluster.FileName), filepath.Join(out, unfinishedFile)
		if _, err := os.Stat(unfinished); err == nil { // these two are an interrupted run's
			if err := errors.Join(os.RemoveAll(path), os.RemoveAll(certs.Beside(path))); err != nil {
				return err
			}
		}
		if _, err := os.Stat(certs.Beside(path)); err == nil {
			return fmt.Errorf("%s has certificates, which may be the old network's: choose another folder", out)
		}
		if err := deploy.Prepare(out, &next); err != nil {
			return err
		}
		if err := checkApart(from, out); err != nil { // both may have been new
			return errors.Join(err, os.Remove(out))
		}
		result, err := recovery.Run(cmd.Context(), b, options)
		if err != nil {
			return err
		}
		if err := b.CopyImport(context.WithoutCancel(cmd.Context()), out); err != nil {
			fmt.Printf("%s lacks some of the import, which \"weft verify\" needs without --group, and a backup without --upload: %v\n", out, err)
		}
		if lowered := b.Cluster.History.DroppedBeforeBlock; lowered < next.History.DroppedBeforeBlock {
			fmt.Printf("history.droppedBeforeBlock is lowered to %d, where the new log begins.\n", lowered)
		}
		next.Nodes, next.RemovedGroups, next.History = result.Nodes, result.RemovedGroups, b.Cluster.History
		if err := recovery.Rehome(context.WithoutCancel(cmd.Context()), b, &next, out); err != nil {
			fmt.Printf("History could not be moved into %s: %v\nThe new network keeps it in %s, so don't delete that.\n", out, err, next.History.Store)
		}
		if err := writeRecovered(path, unfinished, &next); err != nil {
			return fmt.Errorf(`the old log is ended, but %s is not ready: run "weft recover" again: %w`, out, err)
		}
		printRecovery(result, options.Until, from, out)
		return nil
	}
	return cmd
}

// checkApart keeps the new network's keys out of the backup, which goes to every machine. It sees through links and mounts, as far as the folders exist.
func checkApart(from, out string) error {
	backupDir, err := filepath.Abs(from)
	outDir, other := filepath.Abs(out)
	if err := errors.Join(err, other); err != nil {
		return err
	}
	within, err := filepath.Rel(backupDir, outDir)
	isInside := err == nil && filepath.IsLocal(within)
	if folder, err := os.Stat(backupDir); err == nil {
		for dir := outDir; !isInside && dir != filepath.Dir(dir); dir = filepath.Dir(dir) {
			if target, err := filepath.EvalSymlinks(dir); err == nil {
				dir = target
			}
			info, err := os.Stat(dir)
			isInside = err == nil && os.SameFile(info, folder)
		}
	}
	if isInside {
		return fmt.Errorf("--out would put every private key into the backup, %s, which each machine reads: choose a folder outside it", from)
	}
	return nil
}

func openForRecovery(from, clusterFile string) (*backup.Backup, error) {
	if clusterFile != "" {
		return backup.OpenWith(from, clusterFile, slog.Default())
	}
	b, err := backup.Open(from, slog.Default())
	if err != nil && b == nil {
		err = fmt.Errorf("%w. Give any machine's cluster file with --cluster", err)
	}
	return b, err
}

// unfinishedFile lies in --out while the files there are being written.
const unfinishedFile = "unfinished-recovery"

// writeRecovered writes what "weft init" would, but for the right to found a log: the sequencers are restored instead.
func writeRecovered(path, unfinished string, file *cluster.File) error {
	if err := durable.WriteFile(unfinished, nil, 0o600); err != nil {
		return err
	}
	if err := file.Save(path); err != nil {
		return err
	}
	if err := deploy.Refresh(path); err != nil {
		return err
	}
	return durable.Remove(unfinished)
}

// placeAgain lays out as many nodes of each role on other machines.
func placeAgain(file *cluster.File, machinesFile string, ports layout.Ports) ([]cluster.Node, []cluster.Machine, error) {
	machines, err := readMachines(machinesFile)
	if err != nil {
		return nil, nil, err
	}
	deploy.HistoryNodes(machines) // if no machine is meant for them, any may take them
	nodes, err := deploy.PlaceAgain(machines, file, ports)
	return nodes, machines, err
}

func printRecovery(r *recovery.Result, until recovery.Target, from, out string) {
	clock := func(t time.Time) string { return t.UTC().Format(time.DateTime + " MST") }
	if r.Unvouched != nil {
		fmt.Printf("Positions up to %d are kept, up to the end of block %d, of %s. Every transaction after that is lost, even if it had a receipt.\n", r.Position, r.Block, clock(r.Time))
		fmt.Printf("None of them is confirmed: %v.\n", r.Unvouched)
	} else if r.SavedPosition == r.Position {
		fmt.Printf("Recovered up to position %d, the end of block %d, of %s.\n", r.Position, r.Block, clock(r.Time))
		fmt.Println("Every transaction after that is lost, even if it had a receipt. Its sender may send it again.")
	} else {
		fmt.Printf("Recovered up to position %d. Any transaction after that may be lost, even if it had a receipt. Its sender may send it again.\n", r.SavedPosition)
		fmt.Printf("Positions %d to %d are kept too, up to the end of block %d, of %s.\n", r.SavedPosition+1, r.Position, r.Block, clock(r.Time))
	}
	if len(r.UnconfirmedEnds) > 0 {
		fmt.Printf("The end is unconfirmed: nothing says how far the Raft log in %s was synced, so damage may have taken saved transactions from its end without a trace. "+
			"If another sequencer's folder has survived, run this again with --log FOLDER before you go on. Or else have clients check their last transactions.\n", strings.Join(r.UnconfirmedEnds, " or "))
	}
	if r.SavedBlock < r.Block && r.Unvouched == nil {
		fmt.Printf("The blocks after %d are kept but unconfirmed: nothing shows that clients were given these very blocks. They may have had others, with other receipts, in their place.\n", r.SavedBlock)
	}
	fmt.Printf("Block %d may have had more transactions, under the same hash. Indexers must forget all that follows block %d.\n", r.Block, r.WholeBlock)
	if r.Known > r.Position {
		fmt.Printf("The old log had reached position %d at least.\n", r.Known)
	}
	if r.Logs == 0 && until.IsZero() {
		fmt.Println("If a relay's or a sequencer's folder has survived, run this again with --log FOLDER before you go on: it has the rest.")
	}
	for _, gap := range r.Gaps {
		fmt.Printf("History lacks blocks %d to %d. No state is lost with them, but put their segments back, or drop them.\n", gap.First, gap.Last)
	}
	if r.NodesFrom != "" {
		fmt.Printf("Nodes were changed after the backup last saved their list, so the new network goes by that of %s.\n", r.NodesFrom)
	}
	for _, g := range r.NewGroups {
		fmt.Printf("Group %d was added after the backup last saved the list of nodes, or removed after that position. Its hosts are laid out beside those of the first group.\n", g)
	}
	if len(r.Emptied) > 0 {
		fmt.Printf("All had been moved out of the groups %v, so the new network has them as removed.\n", r.Emptied)
	}
	if len(r.Overruled) > 0 {
		fmt.Printf("A faulty node gave wrong receipts for the positions %v. They now have the right ones: tell their clients to fetch them again.\n", r.Overruled)
	}
	for _, name := range r.Quarantined {
		fmt.Printf("%[1]s is still in quarantine. Once the cause is removed, run \"weft node clear %[1]s\".\n", name)
	}
	if r.Unfinished > 0 {
		fmt.Printf("%d saved transactions had not run by then, and will run when the network starts.\n", r.Unfinished)
	}
	if len(r.Replayed) > 0 {
		fmt.Printf("The groups %v have no snapshot, so a restore runs all their entries again. Restore one host of each, and let the others copy it.\n", r.Replayed)
	}
	if r.Keyless {
		fmt.Println(`No team has an API key, and quotas or sponsors may be out of date. Check them with "weft team list" before you let clients in, and give out new keys.`)
	} else {
		fmt.Printf("Teams and API keys are as of %s. Repeat any later change, above all a key's revocation.\n", clock(r.TeamsTime))
	}
	var old string
	if slices.ContainsFunc(r.Nodes, func(n cluster.Node) bool { return n.Archive }) {
		fmt.Println("An archive host keeps its old state only if its restore is given its machine's old folder, OLD.")
		old = " --old OLD"
	}
	fmt.Printf(`
Keep %[1]s safe: it holds every key. Copy %[1]s/machines/MACHINE to /etc/weft on each machine, and there run
  weft restore --cluster /etc/weft/cluster.json --from %[2]s --machine MACHINE --dir /var/lib/weft%[3]s
before you start its nodes. Once they are up, "weft confirm" shows whether the sequencers have a question,
as they do over an hour after the last block. docs/recovery.md has every step.
`, out, from, old)
}
