// Package compat lists the versions that this binary knows of everything that outlasts it or
// leaves it: the log's rules, the wire protocol and the formats on disk.
//
// A release opens what all earlier releases stored. The step to version 4 needs all nodes stopped, and has no way back.
// A later release writes and sends nothing new until the log has switched to its rules, so that until then any
// node can go back. docs/upgrades.md says how to make a change of each kind.
package compat

import (
	"errors"
	"fmt"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:tuple Span
//msgp:ignore Format Step

// A Version counts from 1. 0 stands for what was made before there were versions.
type Version uint8

// The versions so far. Each names the rules, the wire protocol and the formats of one release.
const (
	Version1 Version = 1 // of the first release, 470fde3b; frozen in model/version1
	Version2 Version = 2 // of the second release, d9dab741; where a later version differs, the code branches
	Version3 Version = 3 // of the third release, 48af630c
	Version4 Version = 4 // of the fourth release, cb4b4296
	Version5 Version = 5
)

// Written is the version in which this binary writes every format, and the oldest rules under which it makes records.
// A log that still follows older rules is switched by its first leader that runs this binary.
const Written = Version4

// A Span is the versions from Oldest to Newest, both included.
type Span struct {
	Oldest Version `json:"oldest"`
	Newest Version `json:"newest"`
}

// Contains reports whether v is in the span.
func (s Span) Contains(v Version) bool { return s.Oldest <= v && v <= s.Newest }

// Overlaps reports whether a version is in both spans.
func (s Span) Overlaps(other Span) bool { return s.Contains(other.Oldest) || other.Contains(s.Oldest) }

func (s Span) String() string {
	if s.Oldest == s.Newest {
		return fmt.Sprint(s.Newest)
	}
	return fmt.Sprintf("%d to %d", s.Oldest, s.Newest)
}

// A Format is something that has versions, and those of them that this binary knows.
type Format struct {
	Name string
	Span
}

var (
	// Rules decide which batches the Raft log's records yield, and which outcome each entry has.
	Rules = Format{"the log's rules", Span{1, 5}}
	// Wire is the encoding of every call between nodes.
	Wire = Format{"the wire protocol", Span{4, 5}}

	// None of these has a version 3 or 5: those releases write the version before.
	Label             = Format{"a node's label", Span{1, 4}}
	RaftLog           = Format{"the Raft log's format", Span{1, 4}}
	SequencerSnapshot = Format{"the sequencer's snapshot", Span{1, 4}}
	Archive           = Format{"the archive's format", Span{1, 4}}
	Store             = Format{"the store's format", Span{1, 4}}
	Segment           = Format{"the format of history's segments", Span{1, 4}}
	Unsealed          = Format{"the format of history's unsealed batches", Span{1, 4}}
	// A backup is marked with the version of its log's rules, if that is later than Written: earlier tools can't recover that log.
	Backup = Format{"the backup's format", Span{1, Rules.Newest}}
)

// PastRules are those under which this binary can run an entry again. History is never rewritten, so they
// begin with the first, whichever a log may still follow. For the same reason Segment's Oldest never rises.
func PastRules() Format { return Format{Rules.Name, Span{1, Rules.Newest}} }

// ErrUnknown means that something is intact, but made for another release. It must be left as it is.
var ErrUnknown = errors.New("unknown version")

// UnknownShape takes the error, if any, of decoding bytes that have passed their checksum. Those are not damaged, so it returns ErrUnknown.
func UnknownShape(err error) error {
	if err == nil || errors.Is(err, ErrUnknown) {
		return err
	}
	return fmt.Errorf("%w: a record is intact, but has a shape that this binary does not know (%v). "+
		"Another release wrote it, or a commit that was never released: run that binary. If the folder has files of another node's, empty it", ErrUnknown, err)
}

// OnlyUnknown returns the error if it is ErrUnknown, and otherwise nil.
func OnlyUnknown(err error) error {
	if errors.Is(err, ErrUnknown) {
		return err
	}
	return nil
}

// Check returns ErrUnknown unless this binary knows the version.
func (f Format) Check(v Version) error {
	advice := "run a newer release"
	switch {
	case f.Contains(v):
		return nil
	case v == 0:
		return fmt.Errorf("%w of %s: it has none, so it was made before the first release", ErrUnknown, f.Name)
	case v < f.Oldest:
		advice = "upgrade one release at a time"
	}
	return fmt.Errorf("%w %d of %s: this binary knows %v; %s", ErrUnknown, v, f.Name, f.Span, advice)
}
