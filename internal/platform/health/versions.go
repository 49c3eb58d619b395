package health

import (
	"cmp"
	"fmt"
	"io"
	"slices"

	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
)

// Versions are the rules that the log follows, and what the nodes run.
type Versions struct {
	Rules     compat.Version `json:"rules"` // 0 if no sequencer has said
	RulesFrom entry.Position `json:"rulesFrom"`
	// Known is the newest version of the rules that every node knows; 0 if one does not answer.
	Known    compat.Version `json:"known"`
	Binaries []Binary       `json:"binaries"` // oldest first
}

// A Binary is a build of Weft, and the nodes that run it.
type Binary struct {
	Release string      `json:"release"`
	Rules   compat.Span `json:"rules"`
	Wire    compat.Span `json:"wire"`
	Nodes   int         `json:"nodes"`
	First   string      `json:"first"` // one of them
}

func (s *survey) versions() (v Versions) {
	var newest []compat.Version
	for _, member := range s.members {
		reply := s.replies[member.Name]
		if reply == nil {
			newest = append(newest, 0)
			continue
		}
		newest = append(newest, reply.Rules.Newest)
		if reply.Log != nil && reply.Log.Rules > v.Rules {
			v.Rules, v.RulesFrom = reply.Log.Rules, reply.Log.RulesFrom
		}
		i := slices.IndexFunc(v.Binaries, func(b Binary) bool {
			return b.Release == reply.Release && b.Rules == reply.Rules && b.Wire == reply.Wire
		})
		if i < 0 {
			i, v.Binaries = len(v.Binaries), append(v.Binaries, Binary{Release: reply.Release, Rules: reply.Rules, Wire: reply.Wire, First: member.Name})
		}
		v.Binaries[i].Nodes++
	}
	if newest != nil {
		v.Known = slices.Min(newest)
	}
	slices.SortFunc(v.Binaries, func(a, b Binary) int {
		return cmp.Or(cmp.Compare(a.Rules.Newest, b.Rules.Newest), cmp.Compare(a.Release, b.Release))
	})
	return v
}

func (v *Versions) print(table io.Writer) {
	fmt.Fprintln(table, "\nRELEASE\tRULES\tWIRE\tNODES")
	for _, b := range v.Binaries {
		nodes := b.First
		if b.Nodes > 1 {
			nodes += fmt.Sprintf(" and %d more", b.Nodes-1)
		}
		fmt.Fprintf(table, "%s\t%v\t%v\t%s\n", b.Release, b.Rules, b.Wire, nodes)
	}
	if v.Rules == 0 {
		return
	}
	fmt.Fprintf(table, "The log follows rules %d from position %d.\n", v.Rules, v.RulesFrom)
	if v.Known > v.Rules {
		fmt.Fprintf(table, "Every node knows rules %d: \"weft upgrade\" switches to them.\n", v.Known)
	}
}
