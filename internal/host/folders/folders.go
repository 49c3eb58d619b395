// Package folders keeps the folders of a host's stores: the one in use, the copies that are to replace it, and those that were set aside.
// It opens no store. Its caller closes a store before it has that one's folder moved.
package folders

import (
	"weft.dev/weft/internal/platform/aside"
	"weft.dev/weft/internal/platform/durable"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/ownership"
)

// The folders in a host's own.
const (
	// State is the store in use.
	State = ownership.StateStore
	// Copy is a whole store, which has been read through. It replaces that one at the next start.
	Copy = "state.copy"
	// Mend is a copy that is made while a damaged store is in use.
	Mend = "state.mend"
	// Aside is the last store that could not be trusted. Nothing reads it.
	Aside = aside.State
)

// A Set is one host's folders.
//
// Invariant: a store that was set aside is deleted only after another has been seen to take its place.
// Until then it may be the last copy of something, and an operator may be able to mend it.
type Set struct {
	env *node.Env
	// replacing says that a store has been set aside, and the next has yet to catch up.
	replacing bool
}

// Of returns a host's.
func Of(env *node.Env) *Set { return &Set{env: env} }

// Path returns where one of the folders is.
func (s *Set) Path(folder string) string { return s.env.FS.PathJoin(s.env.Dir, folder) }

// Move puts one folder, if it exists, in the place of another.
func (s *Set) Move(from, to string) error { return durable.Replace(s.env.FS, s.Path(from), s.Path(to)) }
