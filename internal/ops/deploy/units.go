package deploy

import (
	_ "embed"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/platform/durable"
)

// machineUnit runs "weft up", on a machine that the cluster file lists. It may write the nodes' folders, /dev/shm for their memos,
// and the machine's files, since the log changes those.
//
//go:embed weft.service
var machineUnit string

// nodeUnit runs one node, on any other machine. It may write only its own folder, /dev/shm, and the folder of founding tokens.
// A role that comes to write elsewhere needs a line in both units.
//
//go:embed weft@.service
var nodeUnit string

// unitHome is where the units expect a machine's files.
const unitHome = "/etc/weft"

// systemd can make only a folder writable that is there, and some ways of copying leave out an empty one.
const foundingReadme = "A sequencer writes in this folder, so that it never begins a second log. Keep it, and let the nodes' user own it.\n"

// WriteUnits gives a machine's files their systemd units, and each folder among those files that a unit lets a node write.
// Whatever runs a history node whose store is a folder may write that too.
func WriteUnits(home string, file *cluster.File, machine string) error {
	target := "[Unit]\nDescription=This machine's Weft nodes\n"
	files := map[string]string{cluster.FoundingReadme: foundingReadme}
	nodes, store := ByMachine(file.Nodes)[machine], storeFolder(file.History.Store)
	if m, isListed := file.MachineAt(machine); isListed {
		target += "Wants=weft.service\n"
		files["systemd/weft.service"] = strings.Replace(machineUnit, "MACHINE", machine, 1)
		// The log may give the machine a history node while the unit runs. A missing store must not keep its other nodes from starting.
		hasHistory := slices.ContainsFunc(nodes, func(n cluster.Node) bool { return n.Role == cluster.History })
		if store != "" && (hasHistory || m.Weights[cluster.History] > 0) {
			files["systemd/weft.service"] += fmt.Sprintf("# History's store.\nBindPaths=\"-%s\"\n\n[Unit]\nAfter=remote-fs.target\n", store)
		}
	} else {
		files["systemd/weft@.service"] = nodeUnit
		for _, n := range nodes {
			unit := "weft@" + n.Name + ".service"
			target += "Wants=" + unit + "\n"
			if n.Role == cluster.History { // even without such a store, so that it replaces the unit of an earlier one
				files["systemd/"+unit] = nodeUnit
			}
			if n.Role == cluster.History && store != "" { // if it is missing, systemd says so and does not start the node
				files["systemd/"+unit] += fmt.Sprintf("# History's store.\nBindPaths=\"%s\"\n\n[Unit]\nRequiresMountsFor=\"%[1]s\"\n", store)
			}
		}
	}
	files["systemd/weft.target"] = target + "\n[Install]\nWantedBy=multi-user.target\n"
	err := errors.Join(durable.MkdirAll(filepath.Join(home, "systemd"), 0o755), durable.MkdirAll(filepath.Join(home, cluster.FoundingFolder), 0o700))
	for name, content := range files {
		err = errors.Join(err, durable.WriteFile(filepath.Join(home, name), []byte(content), 0o644))
	}
	return err
}

// storeFolder returns a store that is a folder as a unit names it between quotes, or else "". Units bind it, since
// ReadWritePaths would leave one under /home hidden, and one under /tmp private to the unit.
func storeFolder(store string) string {
	if store == "" || strings.Contains(store, "://") {
		return ""
	}
	if !filepath.IsAbs(store) {
		store = filepath.Join(unitHome, store)
	}
	return strings.NewReplacer(`\`, `\\`, `"`, `\"`, "%", "%%").Replace(filepath.Clean(store))
}
