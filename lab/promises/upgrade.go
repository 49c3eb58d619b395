package main

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/ops/membership"
	"weft.dev/weft/internal/platform/node"
)

// The next release differs only in knowing one more version of the log's rules. Package upgrade has one in which a rule differs too.
var nextRules = compat.Rules.Newest + 1

// releaseFile exists if a node is to start as the next release.
func releaseFile(clusterFile, name string) string {
	return filepath.Join(filepath.Dir(clusterFile), name+".next")
}

// takeRelease makes this node one of the next release, if it is to be.
func takeRelease(config *node.Config) {
	if _, err := os.Stat(releaseFile(config.Certs, config.Self.Name)); err == nil { // the certificates are beside the cluster file
		compat.Rules.Newest = nextRules
	}
}

// install restarts nodes one after another, as the next release or as this one.
func (s *stage) install(next bool, names ...string) {
	for _, name := range names {
		if path := releaseFile(s.network.ClusterFile, name); next {
			s.check(os.WriteFile(path, nil, 0o644))
		} else {
			s.check(os.Remove(path))
		}
		s.strike(minor(name), pick(s.r, []mishap{terminated, killed}), 0)
	}
}

func (s *stage) switchRules() error {
	ctx, cancel := context.WithTimeout(s.ctx, patience)
	defer cancel()
	editor, err := membership.Open(ctx, s.network.ClusterFile, io.Discard)
	if err != nil {
		return err
	}
	defer editor.Close()
	return editor.Upgrade(ctx, nextRules)
}

func upgrade(s *stage) {
	all := s.some(len(s.names(nil)), s.names(nil))
	s.copyDisks(all...)
	first := slices.Concat(s.leader(), s.role(cluster.Relay), s.role(cluster.History)[:1], s.role(cluster.Gateway)[:1], s.group(1)[:1])
	s.install(true, first...)
	s.rest(2)
	s.install(false, first...)
	s.install(true, all[1:]...)
	if s.switchRules() == nil {
		s.operated("K6", errors.New(all[0]+" does not know the new rules"), "the switch was made")
	}
	s.install(true, all[0])
	s.during(Fault{What: "the log switches to the next rules", Class: tolerated}, func() { s.operated("K6", s.switchRules(), "the switch") })
	s.rest(3)
	for _, m := range []mishap{rolledBack, wiped} { // they catch up across the switch
		s.strike(minor(slices.Concat(s.leader(), s.role(cluster.Relay), s.some(1, s.role(cluster.History)), s.twoOfEachGroup())...), m, 1)
		s.rest(3)
	}
}
