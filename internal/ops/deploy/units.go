package deploy

import (
	_ "embed"
	"errors"
	"fmt"
	"path/filepath"
	"strings"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/platform/durable"
)

// serviceUnit leaves a node only these to write: its own folder, /dev/shm for its memos, and the folder of founding tokens.
// A history node whose store is a folder gets a unit of its own, which adds that. A role that comes to write elsewhere needs a line too.
//
//go:embed weft@.service
var serviceUnit string

// unitHome is where the units expect a machine's files.
const unitHome = "/etc/weft"

// systemd can make only a folder writable that is there, and some ways of copying leave out an empty one.
const foundingReadme = "A sequencer writes in this folder, so that it never begins a second log. Keep it, and let the nodes' user own it.\n"

// writeUnits gives a machine's files their systemd units, and each folder among those files that a unit lets a node write.
func writeUnits(home string, nodes []cluster.Node, historyStore string) error {
	target := "[Unit]\nDescription=This machine's Weft nodes\n"
	files := map[string]string{"systemd/weft@.service": serviceUnit, cluster.FoundingReadme: foundingReadme}
	for _, n := range nodes {
		unit := "weft@" + n.Name + ".service"
		target += "Wants=" + unit + "\n"
		if n.Role == cluster.History { // even without such a store, so that it replaces the unit of an earlier one
			files["systemd/"+unit] = serviceUnit + storeLines(historyStore)
		}
	}
	files["systemd/weft.target"] = target + "\n[Install]\nWantedBy=multi-user.target\n"
	err := errors.Join(durable.MkdirAll(filepath.Join(home, "systemd"), 0o755), durable.MkdirAll(filepath.Join(home, cluster.FoundingFolder), 0o700))
	for name, content := range files {
		err = errors.Join(err, durable.WriteFile(filepath.Join(home, name), []byte(content), 0o644))
	}
	return err
}

// storeLines lets a unit write a store that is a folder. It is bound, since ReadWritePaths would leave one under /home hidden,
// and one under /tmp private to the unit. If it is missing, systemd says so and does not start the node.
func storeLines(store string) string {
	if store == "" || strings.Contains(store, "://") {
		return ""
	}
	if !filepath.IsAbs(store) {
		store = filepath.Join(unitHome, store)
	}
	quoted := `"` + strings.NewReplacer(`\`, `\\`, `"`, `\"`, "%", "%%").Replace(filepath.Clean(store)) + `"`
	return fmt.Sprintf("# History's store.\nBindPaths=%s\n\n[Unit]\nRequiresMountsFor=%[1]s\n", quoted)
}
