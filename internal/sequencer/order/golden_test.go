package order

import (
	"bytes"
	"compress/gzip"
	"encoding/gob"
	"flag"
	"fmt"
	"go/ast"
	"go/parser"
	"go/printer"
	"go/token"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/tinylib/msgp/msgp"

	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/packing"
	"weft.dev/weft/internal/model/protocol"
)

const howToChange = `
If these rules have been released, undo the change, or make it apply only under a new version: see docs/upgrades.md.
If they have not, or if no batch can come out differently, record them again:
go test ./internal/sequencer/order ./internal/model/protocol -run Golden -rewrite`

// A goldenLog is what a sequencer had on its disk under one version of the rules.
type goldenLog struct {
	Records       [][]byte // proposals, encoded
	Snapshot      []byte
	SnapshotAfter int // so many records
}

func goldenPath(rules compat.Version, kind string) string {
	return fmt.Sprintf("golden/rules-%d.%s", rules, kind)
}

// TestGoldenLogs holds each version of the rules that this binary knows to the batches and replies that it first gave.
// Version 1's are with its frozen machine. -rewrite records the newest anew, and no other.
func TestGoldenLogs(t *testing.T) {
	if rules := compat.Rules.Newest; rewriting() {
		log := recordLog(rules)
		var file bytes.Buffer
		zipped := gzip.NewWriter(&file)
		must(t, gob.NewEncoder(zipped).Encode(log))
		must(t, zipped.Close())
		must(t, os.WriteFile(goldenPath(rules, "log.gz"), file.Bytes(), 0o644))
		must(t, os.WriteFile(goldenPath(rules, "txt"), []byte(replay(t, log, keepMachine)), 0o644))
	}
	for rules := compat.Version2; rules <= compat.Rules.Newest; rules++ {
		file, err := os.Open(goldenPath(rules, "log.gz"))
		must(t, err)
		defer file.Close()
		unzipped, err := gzip.NewReader(file)
		must(t, err)
		log := new(goldenLog)
		must(t, gob.NewDecoder(unzipped).Decode(log))

		expectFile(t, goldenPath(rules, "txt"), replay(t, log, keepMachine))
		// A snapshot of that time must do as well as the records before it, and so must each of this binary's.
		expectFile(t, goldenPath(rules, "txt"), replay(t, log, func(m *Machine, applied int) []byte {
			if applied == log.SnapshotAfter {
				return log.Snapshot
			}
			if encode := m.Snapshot(); encode != nil {
				return encode()
			}
			return nil
		}))
	}
}

// encodeAsThen returns a reply as the release of its rules sent it. Before the log was packed, admissions were a list of tuples, and there was no Division.
func encodeAsThen(t *testing.T, reply protocol.SubmitReply) []byte {
	encoded := packing.AppendMessage(nil, &reply)
	if reply.Head.Rules.Has(compat.PackedLog) {
		return encoded
	}
	if reply.Division != nil {
		t.Fatalf("rules %d have made a division", reply.Head.Rules)
	}
	encoded[0]-- // the number of fields
	encoded = encoded[:len(encoded)-msgp.NilSize]
	const fieldsBefore = 5
	_, from, err := msgp.ReadArrayHeaderBytes(encoded)
	for i := 0; i < fieldsBefore && err == nil; i++ {
		from, err = msgp.Skip(from)
	}
	must(t, err)
	after, err := msgp.Skip(from)
	must(t, err)
	b := msgp.AppendArrayHeader(slices.Clone(encoded[:len(encoded)-len(from)]), uint32(len(reply.Admissions)))
	for _, a := range reply.Admissions {
		b = packing.AppendMessage(msgp.AppendUint8(msgp.AppendArrayHeader(b, 6), uint8(a.Status)), &a.Place)
		b = msgp.AppendArrayHeader(b, uint32(len(a.Writers)))
		for _, writer := range a.Writers {
			b = msgp.AppendUint64(b, uint64(writer))
		}
		b = msgp.AppendArrayHeader(msgp.AppendUint64(msgp.AppendUint64(b, uint64(a.Previous)), a.Next), uint32(len(a.Missing)))
		for _, hash := range a.Missing {
			b = msgp.AppendBytes(b, hash[:])
		}
	}
	return append(b, after...)
}

func keepMachine(*Machine, int) []byte { return nil }

// replay describes what becomes of the records. After each, it goes on from the snapshot that restart returns, if any.
func replay(t *testing.T, log *goldenLog, restart func(m *Machine, applied int) []byte) string {
	var text strings.Builder
	m, replies := New(goldenCluster), xxhash.New()
	statuses := make([]int, 0, 16)
	var decoded Record
	for i, record := range log.Records {
		must(t, decoded.Prepare(record, m.View()))
		_, answers := m.ApplyRecord(&decoded)
		decoded.Batch()
		for _, reply := range answers {
			replies.Write(encodeAsThen(t, *reply))
			for _, a := range reply.Admissions {
				statuses = append(statuses, make([]int, max(0, int(a.Status)-len(statuses)))...)
				statuses[a.Status-1]++
			}
		}
		if head := m.Head(); (i+1)%100 == 0 || i+1 == len(log.Records) {
			fmt.Fprintf(&text, "batch %d, block %d, position %d: hash %016x, replies %016x\n", head.Seq, head.Block, head.Position, head.Hash, replies.Sum64())
		}
		if snapshot := restart(m, i+1); snapshot != nil {
			var err error
			m, err = Restore(goldenCluster, snapshot)
			must(t, err)
		}
	}
	fmt.Fprintf(&text, "admissions by status %v, placements %d\n", statuses, m.Head().Placements)
	return text.String()
}

// TestGoldenConstants catches a change of a limit that is too large for the golden log to reach.
func TestGoldenConstants(t *testing.T) {
	names, err := filepath.Glob("*.go")
	must(t, err)
	var lines []string
	for _, name := range names {
		if strings.HasSuffix(name, "_test.go") {
			continue
		}
		files := token.NewFileSet()
		file, err := parser.ParseFile(files, name, nil, parser.SkipObjectResolution)
		must(t, err)
		for node := range ast.Preorder(file) {
			if declaration, ok := node.(*ast.GenDecl); ok && declaration.Tok == token.CONST {
				for _, spec := range declaration.Specs {
					var line strings.Builder
					must(t, printer.Fprint(&line, files, spec))
					lines = append(lines, line.String()+"\n")
				}
			}
		}
	}
	slices.Sort(lines)
	const path = "golden/constants.txt"
	if rewriting() {
		must(t, os.WriteFile(path, []byte(strings.Join(lines, "")), 0o644))
	}
	expectFile(t, path, strings.Join(lines, ""))
}

func rewriting() bool { return flag.Lookup("rewrite").Value.String() == "true" } // the flag is datadriven's

func expectFile(t *testing.T, path, got string) {
	t.Helper()
	want, err := os.ReadFile(path)
	must(t, err)
	if wanted := strings.Split(string(want), "\n"); got != string(want) {
		for i, line := range strings.Split(got, "\n") {
			if i >= len(wanted) || line != wanted[i] {
				t.Fatalf("%s, line %d, would become %q%s", path, i+1, line, howToChange)
			}
		}
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("%v%s", err, howToChange)
	}
}
