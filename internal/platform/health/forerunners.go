package health

import (
	"fmt"
	"io"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
)

// A Forerunner is the work of a forerunner node, or of the forerunner that another node carries. See protocol.ForerunnerHealth.
type Forerunner struct {
	Node        string         `json:"node"`
	Carried     bool           `json:"carried,omitempty"`
	Position    entry.Position `json:"position"`
	Ran         uint64         `json:"ran"`
	Skipped     uint64         `json:"skipped"`
	Late        uint64         `json:"late"`
	Differences uint64         `json:"differences"`
}

// forerunners lists those that answered.
func (s *survey) forerunners() (all []Forerunner) {
	for _, member := range s.members {
		if reply := s.replies[member.Name]; reply != nil && reply.Forerunner != nil {
			f := reply.Forerunner
			all = append(all, Forerunner{member.Name, member.Role != cluster.Forerunner, f.Read, f.Ran, f.Skipped, f.Late, f.Differences})
		}
	}
	return all
}

func (r *Report) printForerunners(table io.Writer) {
	if len(r.Forerunners) > 0 {
		fmt.Fprintln(table, "\nFORERUNNER\tPOSITION\tRAN\tSKIPPED\tLATE\tDIFFERED")
	}
	for _, f := range r.Forerunners {
		fmt.Fprintf(table, "%s\t%d\t%d\t%d\t%d\t%d\n", f.Node, f.Position, f.Ran, f.Skipped, f.Late, f.Differences)
	}
}
