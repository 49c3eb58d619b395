package main

import (
	"bufio"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/tidwall/gjson"

	"weft.dev/weft/internal/model/cluster"
)

// With -load, this program is only the clients of a network that others run and break, perhaps on other machines.

// loadOnly records a run on the network of a cluster file, which must have the dev accounts. It uses nothing but JSON-RPC.
func loadOnly(ctx context.Context, o options) (*Record, error) {
	file, err := cluster.Load(o.load)
	if err != nil {
		return nil, err
	}
	r := &Record{Seed: o.seed, Start: time.Now(), ChainID: file.ChainID, Groups: file.Groups, Retention: file.Retention(), Genesis: file.Genesis, Shared: o.shared, Beside: o.beside}
	r.adopt()
	s := newStage(ctx, r, "", os.Stdout)
	defer s.abort(nil)
	outside := Fault{What: "others may break anything", Class: severe, Outside: true, Forgets: true}
	for _, n := range file.WithRole(cluster.Gateway) {
		outside.Nodes = append(outside.Nodes, n.Name)
	}
	err = s.underLoad(ctx, file, o.clients, func() {
		s.wait(time.Until(time.Unix(o.at, 0)))
		lasts := o.duration.Seconds()
		s.during(outside, func() {
			together(
				func() {
					if o.duration == 0 {
						r.hearOfDeaths(os.Stdin)
					}
					s.wait(o.duration)
				},
				func() {
					if o.flood > 0 {
						s.rest(lasts / 4)
						s.during(Fault{What: "a flood of the burner", Class: flood, Flooded: s.burner}, func() { s.flood(o.flood, floodRounds, o.duration/2) })
					}
				},
				func() {
					if o.tenantKey != "" {
						s.overspend(o.tenantKey, o.tenantGas, lasts, true)
					}
				},
				func() {
					if o.hostileKey != "" {
						s.pester(o.hostileKey, lasts)
					}
				},
			)
		})
		if o.thirdRelease {
			r.ThirdReleaseUntil = r.now()
		}
		s.during(Fault{What: "the network should be whole again", Class: severe}, func() {})
	})
	if err != nil {
		return nil, err
	}
	return r, r.save(o.record)
}

// hearOfDeaths reads until the input ends. A line "killed NODE FROM TO", in nanoseconds from 1970, says when a node was killed.
func (r *Record) hearOfDeaths(input io.Reader) {
	for lines := bufio.NewScanner(input); lines.Scan(); {
		var name string
		var from, to int64
		if _, err := fmt.Sscanf(lines.Text(), "killed %s %d %d", &name, &from, &to); err == nil {
			death := Death{[]string{name}, time.Unix(0, from).Sub(r.Start), time.Unix(0, to).Sub(r.Start)}
			r.add(func() { r.Deaths = append(r.Deaths, death) })
		}
	}
}

// windowFlag adds a flag that tells the judge of a time in which only one thing was wrong.
func windowFlag(flags *flag.FlagSet, o *options, name, usage string, model Fault) {
	flags.Func(name, usage, func(text string) error {
		if model.Class != outage {
			text = "0:" + text
		}
		f, from, to := model, 0.0, 0.0
		if _, err := fmt.Sscanf(text, "%d:%f:%f", &f.Group, &from, &to); err != nil || f.Group < 0 || from >= to {
			return errors.New("want " + usage)
		}
		if parts := strings.Split(text, ":"); len(parts) > 3 {
			f.Nodes = strings.Split(parts[3], ",")
		}
		f.What, f.Began, f.Ended = "-"+name+" "+text, time.Duration(from*1e9), time.Duration(to*1e9)
		if f.Grace > 0 {
			f.Owed = f.Ended - f.Began - f.Grace
		}
		o.windows = append(o.windows, f)
		return nil
	})
}

// tell takes a window, whose times count from 1970, out of the time in which anything may have been wrong.
func (r *Record) tell(window Fault) error {
	start := time.Duration(r.Start.UnixNano())
	window.Began, window.Ended = window.Began-start, window.Ended-start
	i := slices.IndexFunc(r.Faults, func(f *Fault) bool { return f.Outside && f.Began <= window.Began && window.Ended <= f.Ended })
	if i < 0 {
		return fmt.Errorf("%s is not within the load's time, or overlaps another window", window.What)
	}
	before, after := r.Faults[i], *r.Faults[i]
	before.Ended, after.Began = window.Began, window.Ended
	r.Faults = append(r.Faults, &window, &after)
	return nil
}

// strangersStory takes a transaction of another client from its block, so that the replay can run it. It is nil if that is not well signed.
func strangersStory(object gjson.Result) *story {
	s := &story{Transaction: new(types.Transaction), sends: []*Call{{}}, savedAt: never, doneAt: never}
	err := s.UnmarshalJSON([]byte(object.Raw))
	if err == nil {
		s.from, err = types.Sender(signer, s.Transaction)
	}
	if err != nil {
		return nil
	}
	return s
}
