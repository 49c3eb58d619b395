package deploy

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/gofrs/flock"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/durable"
)

// Write fills a folder with a new network's files:
//
//	cluster.json, certs/   the operator's copy, with every key
//	founding/              the sequencers' tokens for founding the log; also in each machine's folder
//	prometheus.json        every node, for Prometheus's file_sd_configs
//	machines/ADDRESS/      one machine's /etc/weft: only its own keys, and its systemd units
func Write(dir string, file *cluster.File) error {
	if err := Prepare(dir, file); err != nil {
		return err
	}
	path := filepath.Join(dir, cluster.FileName)
	if certs.LastSerial(certs.Beside(path)) > 0 {
		return fmt.Errorf("%s is another network's, so the new one would admit certificates that were revoked there: choose another folder", certs.Beside(path))
	}
	if err := file.Save(path); err != nil {
		return err
	}
	if err := Refresh(path); err != nil {
		return err
	}
	return errors.Join(allowFounding(dir, file), bindTokens(dir, file.Nodes))
}

// allowFounding lets a new network's sequencers begin a log, once.
func allowFounding(dir string, file *cluster.File) error {
	err := cluster.AllowFounding(dir, file.Nodes)
	for machine, nodes := range ByMachine(file.Nodes) {
		err = errors.Join(err, cluster.AllowFounding(filepath.Join(dir, "machines", machine), nodes))
	}
	return err
}

// bindTokens names the network's authority in the machines' tokens, so that one which is left on a machine founds no log after a recovery.
func bindTokens(dir string, nodes []cluster.Node) (err error) {
	authority := certs.HashAuthority(certs.Beside(filepath.Join(dir, cluster.FileName)))
	for _, n := range nodes {
		token := cluster.FoundingToken(filepath.Join(dir, "machines", n.Machine()), n.Name)
		if _, missing := os.Stat(token); missing == nil {
			err = errors.Join(err, durable.WriteFile(token, []byte(authority), 0o600))
		}
	}
	return err
}

// forbidFounding deletes the operator's copies of the tokens, so that they never reach a machine a second time.
func forbidFounding(dir string) error {
	machines, _ := os.ReadDir(filepath.Join(dir, "machines")) // there may be none
	err := cluster.ForbidFounding(dir)
	for _, machine := range machines {
		if machine.IsDir() {
			err = errors.Join(err, cluster.ForbidFounding(filepath.Join(dir, "machines", machine.Name())))
		}
	}
	return err
}

// Prepare is the first step of Write: it checks the file, and makes a folder that holds no other network.
func Prepare(dir string, file *cluster.File) error {
	path := filepath.Join(dir, cluster.FileName)
	if _, err := os.Stat(path); err == nil {
		return fmt.Errorf("%s exists, and may be a live network's: choose another folder", path)
	}
	return errors.Join(file.Validate(), durable.MkdirAll(dir, 0o700))
}

// Refresh brings the files beside a cluster file up to date with it.
func Refresh(path string) error {
	file, err := cluster.Load(path)
	if err != nil {
		return err
	}
	dir := filepath.Dir(path)
	if file.Version > 0 { // so the network has run
		if err := forbidFounding(dir); err != nil {
			return err
		}
	}
	if err := certs.Make(certs.Beside(path), file.Nodes); err != nil {
		return err
	}
	if err := certs.MakeMachines(certs.Beside(path), file.Machines); err != nil {
		return err
	}
	if err := bindTokens(dir, file.Nodes); err != nil { // an earlier release made them empty
		return err
	}
	machines := written(dir)          // the units of one that has left must not start its last node again
	for _, m := range file.Machines { // a spare needs its files too
		machines = append(machines, m.Address)
	}
	placed := ByMachine(file.Nodes)
	machines = slices.AppendSeq(machines, maps.Keys(placed))
	slices.Sort(machines)
	for _, machine := range slices.Compact(machines) {
		if err := writeMachine(dir, file, machine, placed[machine]); err != nil {
			return err
		}
	}
	return writeTargets(filepath.Join(dir, "prometheus.json"), certs.Beside(path), file)
}

// written returns the machines that a folder has files for.
func written(dir string) (machines []string) {
	copies, _ := fs.Glob(os.DirFS(filepath.Join(dir, "machines")), "*/"+cluster.FileName) // the pattern is valid
	for _, path := range copies {
		machines = append(machines, filepath.Dir(path))
	}
	return machines
}

// AnonymousEdit returns the change that has been made to a cluster file's quota for clients without a key since the last Refresh, or nil.
func AnonymousEdit(path string) *protocol.TeamChange {
	dir := filepath.Dir(path)
	file, err := cluster.Load(path)
	if err != nil {
		return nil // Refresh will say why
	}
	for _, machine := range written(dir) {
		if earlier, err := cluster.Load(filepath.Join(dir, "machines", machine, cluster.FileName)); err == nil && earlier.AnonymousQuota() != file.AnonymousQuota() {
			was, is := earlier.AnonymousQuota(), file.AnonymousQuota()
			return &protocol.TeamChange{
				Name: cluster.Anonymous, GasPerSecond: ifEdited(was.GasPerSecond, is.GasPerSecond),
				StateBytes: ifEdited(was.StateBytes, is.StateBytes), Deploy: ifEdited(was.Deploy, is.Deploy),
			}
		}
	}
	return nil
}

func ifEdited[T comparable](was, is T) *T {
	if was == is {
		return nil
	}
	return &is
}

// ByMachine sorts nodes by the machine that they run on.
func ByMachine(nodes []cluster.Node) map[string][]cluster.Node {
	machines := map[string][]cluster.Node{}
	for _, n := range nodes {
		machines[n.Machine()] = append(machines[n.Machine()], n)
	}
	return machines
}

// LockFolder makes the writers of a cluster file's folder take turns: the operator's commands, and a "weft up" that runs from there, as in a rehearsal.
func LockFolder(dir string) (unlock func()) {
	lock := flock.New(dir, flock.SetFlag(os.O_RDONLY))
	_ = lock.Lock() // the folder may be new, some file systems can't lock a folder, and a single writer needs no lock
	return func() { lock.Close() }
}

// isCertified reports whether a machine's folder has a pair for a node that needs no replacing. The machine may have made it,
// and a node that started while its two files were being replaced would find that they do not match.
func isCertified(from, to string, n cluster.Node) bool {
	ours, _ := certs.SharedSeed(filepath.Join(from, "certs"))
	theirs, _ := certs.SharedSeed(filepath.Join(to, "certs"))
	identity, err := certs.Load(filepath.Join(to, "certs"), n.Name, n.Role)
	return ours == theirs && err == nil && certs.CheckGroup(identity, n) == nil
}

func writeMachine(from string, file *cluster.File, machine string, nodes []cluster.Node) error {
	to, copies := filepath.Join(from, "machines", machine), []string{cluster.FileName}
	defer LockFolder(to)()
	var keys []string
	m, listed := file.MachineAt(machine)
	if listed {
		keys = certs.MachineFiles(m.Name)
	}
	for _, n := range nodes {
		if !listed || !isCertified(from, to, n) {
			keys = append(keys, certs.Files(n.Name)...)
		}
		if n.Role == cluster.History && certs.HasCheckpointsSecret(filepath.Join(from, "certs")) {
			keys = append(keys, certs.CheckpointsFile)
		}
	}
	slices.Sort(keys)
	for _, name := range slices.Compact(keys) {
		copies = append(copies, filepath.Join("certs", name))
	}
	err := errors.Join(durable.MkdirAll(filepath.Join(to, "certs"), 0o700), WriteUnits(to, file, machine), linkImport(from, to, file, nodes))
	for _, name := range copies {
		if err != nil {
			break
		}
		var data []byte
		if data, err = os.ReadFile(filepath.Join(from, name)); err == nil {
			err = durable.WriteFile(filepath.Join(to, name), data, 0o600)
		}
	}
	return err
}
