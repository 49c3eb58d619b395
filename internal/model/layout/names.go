package layout

import (
	"fmt"
	"strings"

	"weft.dev/weft/internal/model/cluster"
)

func stemOf(name string) string {
	stem, _, _ := strings.Cut(name, ".")
	return stem
}

// newName returns a name such as host-7-3.m5, which the machine can sign for. No machine may sign for a sequencer, so that gets a plain name.
func (l *Layout) newName(set Set, m cluster.Machine) string {
	prefix := string(set.Role)
	if set.Archive {
		prefix = "archive"
	}
	if set.Role == cluster.Host {
		prefix = fmt.Sprint(prefix, "-", set.Group)
	}
	for i := 0; ; i++ {
		switch stem := fmt.Sprint(prefix, "-", i); {
		case l.stems[stem]:
		case set.Role == cluster.Sequencer:
			return stem
		default:
			return stem + "." + m.Name
		}
	}
}
