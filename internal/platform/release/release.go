// Package release says which build of Weft this is.
package release

import (
	"runtime/debug"
	"sync"
)

// These are set by scripts/release.sh, through the linker.
var version, releaseCommit string

// Version returns the release's name, such as "v0.2.0". Any other build is named after its commit.
var Version = sync.OnceValue(func() string {
	if version != "" {
		return version
	}
	if commit := Commit(); commit != "" {
		return "dev-" + commit
	}
	return "dev"
})

// Commit returns the commit that the binary was built from, with "+modified" if the tree differed from it, or nothing.
func Commit() string {
	info, ok := debug.ReadBuildInfo()
	if releaseCommit != "" || !ok {
		return releaseCommit
	}
	var commit, modified string
	for _, s := range info.Settings {
		switch {
		case s.Key == "vcs.revision":
			commit = s.Value[:min(len(s.Value), 12)]
		case s.Key == "vcs.modified" && s.Value == "true":
			modified = "+modified"
		}
	}
	return commit + modified
}
