package lint

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

func TestTheReleaseScriptStampsOnlyTheTaggedCommit(t *testing.T) {
	script, err := filepath.Abs("../../scripts/release.sh")
	if err != nil {
		t.Fatal(err)
	}
	const prelude = `git init -q . && mkdir scripts && cp "$0" scripts &&
		commit() { printf "$1" >>CHANGELOG.md && git add . && git -c user.name=test -c user.email=test@example.org commit -qm changes; } && `
	for steps, want := range map[string]string{
		`commit '## Unreleased\n## v1.0.0\n' && git tag v1.0.0`: "first section",
		`commit '## v1.0.0\n'`: "must name this commit",
		`commit '## v1.0.0\n' && git tag v1.0.0 && commit 'later\n'`: "must name this commit",
		`commit '## v1.0.0\n' && git tag v1.0.0 && touch draft`:      "commit your changes", // the check that follows
	} {
		shell := exec.CommandContext(t.Context(), "bash", "-c", prelude+steps+" && scripts/release.sh v1.0.0", script)
		shell.Dir, shell.Env = t.TempDir(), append(os.Environ(), "GIT_CONFIG_GLOBAL="+os.DevNull)
		if said, err := shell.CombinedOutput(); err == nil || !strings.Contains(string(said), want) {
			t.Errorf("after %s it gives %v: %s", steps, err, said)
		}
	}
}
