//go:build slow

// Package upgrade has only tests. They open a stored network of each release, and take real networks under load from one release to the next.
package upgrade

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/lab/plant"
	"weft.dev/weft/lab/testnet"
)

var present, next = compat.Rules.Newest, compat.Rules.Newest + 1

// unknownRules is what an old release says when it meets new rules itself.
func unknownRules(rules compat.Version) string {
	return fmt.Sprintf("unknown version %d of the log's rules", rules)
}

// nextRelease is the edits that make the next release from this one. Under its rules the participant with
// the lowest number leads an entry. That changes most batches, so sequencers that disagreed on it would fork at once.
var nextRelease = []plant.Edit{
	{
		"model/compat/compat.go",
		fmt.Sprintf(`%q, Span{%d, %d}`, compat.Rules.Name, compat.Rules.Oldest, present),
		fmt.Sprintf(`%q, Span{%d, %d}`, compat.Rules.Name, present, next),
	},
	{
		"sequencer/order/order.go",
		"e.Groups[0], e.Groups[lead] = e.Groups[lead], e.Groups[0]",
		fmt.Sprintf("if m.head.Rules >= %d { lead = slices.Index(e.Groups, slices.Min(e.Groups)) }\n", next) +
			"e.Groups[0], e.Groups[lead] = e.Groups[lead], e.Groups[0]",
	},
}

// loadFlags are for the check of the promises.
var loadFlags = []string{"-scale", "0.3", "-probes", "-workload", "hot-pool", "-rate", "100"}

func TestAnUpgradeUnderLoad(t *testing.T) {
	r := start(t)
	r.rollUnderLoad("next", present, next)
	r.expectNewRulesFromOnePosition()
}

// rollUnderLoad takes the network halfway to the new release and back, and then all the way.
// While they are mixed, status must name the release that has a name.
func (r *rehearsal) rollUnderLoad(named string, from, to compat.Version) {
	// What the old release is told by a node that follows the new rules.
	tooOld := fmt.Sprintf("the log follows version %d of its rules", to)
	r.UnderLoad(func() {
		// Half of the nodes get the new release, a sequencer of each leads, and they go back.
		var half []string
		for i := 0; i < len(r.File.Nodes); i += 2 {
			half = append(half, r.File.Nodes[i].Name)
		}
		r.restart(r.new, half...)
		r.expectRefusal(from, "not every node knows")
		r.expectStatus(named, "follows rules "+fmt.Sprint(from))
		r.letLead(r.new)
		r.letLead(r.old)
		r.restart(r.old, half...)

		// All get it. Even then one can go back, and one that is down is not taken for granted.
		for _, n := range r.File.Nodes {
			r.restart(r.new, n.Name)
		}
		r.expectStatus(`"weft upgrade" switches`)
		r.restart(r.old, "host-0-0")
		r.expectRefusal(from, "host-0-0 knows")
		r.Do(launch.Kill, "host-0-0")
		r.expectRefusal(from, "host-0-0 does not answer")
		r.restart(r.new, "host-0-0")

		r.weft(r.new, "upgrade")
		r.expectStatus("follows rules " + fmt.Sprint(to))

		// From now on the old release does no work, and leaves its folder as the new one needs it.
		for _, command := range [][]string{{"status"}, {"node", "list"}, {"verify"}} {
			if output, err := r.try(r.old, command...); err == nil || !strings.Contains(output, tooOld) {
				r.T.Errorf("the old weft %s said %q", command, output)
			}
		}
		latecomers := []string{"sequencer-1", "relay-0", "gateway-1", "host-1-0"}
		for _, name := range latecomers {
			r.run(r.old, name)
		}
		for _, name := range latecomers {
			r.expectInLog(name, unknownRules(to), tooOld)
			r.run(r.new, name)
		}
		r.AwaitReady(launch.All)
		r.advance()
	}, loadFlags...)
	r.weft(r.new, "verify")
}

// A rehearsal is a network whose nodes start from a link, which points at either release.
type rehearsal struct {
	*testnet.Net
	old, new, link string
	runs           map[string]string // by node; old if absent
}

func start(t *testing.T) *rehearsal {
	// The test process is this release. Its own calls as an operator must go through after the switch too.
	compat.Rules.Newest = next
	t.Cleanup(func() { compat.Rules.Newest = present })
	old, err := devnet.Build(t.Context(), t.TempDir())
	built, errNew := devnet.Build(t.Context(), t.TempDir(), "-overlay", plant.Overlay(t, nextRelease), "-ldflags", nameFlag+"next")
	must(t, errors.Join(err, errNew))
	return startOn(t, old, built, unknownRules(next))
}

const nameFlag = "-X weft.dev/weft/internal/platform/release.version="

// startOn runs a network from the old binary, whose nodes may exit with the words of a refusal.
func startOn(t *testing.T, oldBinary, newBinary, refusal string) *rehearsal {
	r := &rehearsal{old: oldBinary, new: newBinary, link: filepath.Join(t.TempDir(), "weft"), runs: map[string]string{}}
	must(t, os.Symlink(r.old, r.link))
	shape := cluster.Shape{Sequencers: 3, Relays: 1, Gateways: 2, Groups: 3, Replicas: 2}
	r.Net = testnet.Start(t, devnet.Config{Binary: r.link, Shape: shape, Env: []string{"GOMAXPROCS=2"}}, testnet.NodesMayExitWith(refusal))
	return r
}

// pointAt has nodes start from a binary from now on.
func (r *rehearsal) pointAt(binary string) {
	r.Must(errors.Join(os.Remove(r.link), os.Symlink(binary, r.link)))
}

// run kills a node, and starts it from a binary.
func (r *rehearsal) run(binary, name string) {
	r.Do(launch.Kill, name)
	r.pointAt(binary)
	r.Do(launch.Start, name)
	r.runs[name] = binary
}

// restart runs one node after another from a binary, and has transactions go through after each.
func (r *rehearsal) restart(binary string, names ...string) {
	for _, name := range names {
		r.run(binary, name)
		r.AwaitReady(name)
		r.advance()
	}
}

func (r *rehearsal) head() (head *protocol.Head) {
	r.Until("a sequencer leads", func() bool {
		head, _ = r.Operator.Latest(r.T.Context())
		return head != nil
	})
	return head
}

func (r *rehearsal) advance() {
	from := r.head().Position
	r.Until("transactions are saved", func() bool { return r.head().Position >= from+20 })
}

// letLead restarts leaders until there is one that runs the binary.
func (r *rehearsal) letLead(binary string) {
	r.Until("a leader runs "+binary, func() bool {
		r.head()
		leader := r.Operator.Leader().Name
		runs := cmp.Or(r.runs[leader], r.old)
		if runs != binary {
			r.restart(runs, leader)
		}
		return runs == binary
	})
	r.advance()
}

func (r *rehearsal) try(binary string, command ...string) (string, error) {
	output, err := exec.CommandContext(r.T.Context(), binary, append(command, "--dir", r.Dir)...).CombinedOutput()
	return string(output), err
}

func (r *rehearsal) weft(binary, command string) {
	r.T.Helper()
	output, err := r.try(binary, command)
	if r.T.Log(output); err != nil {
		r.T.Fatalf("weft %s: %v", command, err)
	}
}

func (r *rehearsal) expectRefusal(rules compat.Version, why string) {
	r.T.Helper()
	if output, err := r.try(r.new, "upgrade"); err == nil || !strings.Contains(output, why) || r.head().Rules != rules {
		r.T.Fatalf("want a refusal with %q, got %q", why, output)
	}
}

func (r *rehearsal) expectStatus(words ...string) {
	r.T.Helper()
	r.Until(fmt.Sprint("status says ", words), func() bool {
		output, _ := r.try(r.new, "status")
		return !slices.ContainsFunc(words, func(word string) bool { return !strings.Contains(output, word) })
	})
}

func (r *rehearsal) expectInLog(name string, anyOf ...string) {
	r.T.Helper()
	r.Until(fmt.Sprint(name, " logs one of ", anyOf), func() bool {
		tail := r.Process(name).LogTail(10)
		return slices.ContainsFunc(anyOf, func(words string) bool { return strings.Contains(tail, words) })
	})
}

// expectNewRulesFromOnePosition reads the whole log of each sequencer and relay.
func (r *rehearsal) expectNewRulesFromOnePosition() {
	head := r.head()
	for _, source := range r.Operator.Relays() {
		var at protocol.Checkpoint
		shared, ledByLowest := map[compat.Version]int{}, map[compat.Version]int{}
		for at.Seq < head.Seq {
			reply, err := peers.Ask(r.T.Context(), []*peers.Member{source}, protocol.Tail, &protocol.TailRequest{After: at.Seq}, time.Second)
			r.Must(err)
			batches, err := reply.Batches.Unpack()
			r.Must(err)
			for _, b := range batches {
				if b.Parent != at.Hash || b.Seq == head.Seq && b.Hash != head.Hash {
					r.T.Fatalf("the log of %s forks at batch %d", source.Name, b.Seq)
				}
				at = protocol.Checkpoint{Seq: b.Seq, Hash: b.Hash}
				for _, e := range b.Entries {
					if (e.Rules == next) != (e.Position >= head.RulesFrom) {
						r.T.Fatalf("position %d has rules %d, and the new ones begin at %d", e.Position, e.Rules, head.RulesFrom)
					}
					if len(e.Groups) > 1 {
						shared[e.Rules]++
						if e.Groups[0] == slices.Min(e.Groups) {
							ledByLowest[e.Rules]++
						}
					}
				}
			}
		}
		r.T.Logf("%s: of the entries with several participants, by rules %v, the lowest leads %v", source.Name, shared, ledByLowest)
		if ledByLowest[present] == shared[present] || ledByLowest[next] != shared[next] || shared[next] == 0 {
			r.T.Error("the new rules must hold from their position on, and only from there")
		}
	}
}
