package rpc

import (
	"encoding/binary"
	"sync/atomic"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/platform/certs"
)

// A hello is the first frame that each end of a connection sends: the versions that its binary knows, and its terms.
// Neither end waits for the other's before it sends more. Its first four bytes never change their meaning.
type hello struct {
	wire, rules compat.Span
	terms       Terms
}

// Terms are what one end of a connection has from its cluster file, and what the meaning of calls and answers depends on.
// That file has no checksum, and each machine has its own copy. So no call runs if the two ends differ. Zero says nothing.
type Terms struct {
	Genesis uint64 // a digest of the settings that never change
	Group   uint32 // one more than the server's group, if that is a host
}

const termsBytes = 8 + 4

func ownHello(terms Terms) hello { return hello{compat.Wire.Span, compat.Rules.Span, terms} }

func (h hello) MarshalMsg(b []byte) ([]byte, error) {
	b = append(b, byte(h.wire.Oldest), byte(h.wire.Newest), byte(h.rules.Oldest), byte(h.rules.Newest))
	if h.terms != (Terms{}) {
		b = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(b, h.terms.Genesis), h.terms.Group)
	}
	return b, nil
}

// parseHello takes any other first frame for that of a binary which has no versions.
func parseHello(tag byte, body []byte) hello {
	if tag != helloTag || len(body) < 4 {
		return hello{}
	}
	span := func(b []byte) compat.Span {
		return compat.Span{Oldest: compat.Version(b[0]), Newest: compat.Version(b[1])}
	}
	h := hello{wire: span(body), rules: span(body[2:])}
	if terms := body[4:]; len(terms) >= termsBytes {
		h.terms = Terms{binary.BigEndian.Uint64(terms), binary.BigEndian.Uint32(terms[8:])}
	}
	return h
}

// checkHellos is asked of a server's hello by its caller, and of a caller's by the server.
func checkHellos(caller, server hello) error {
	switch c, s := caller.terms, server.terms; {
	case !caller.wire.Overlaps(server.wire) && min(caller.wire.Newest, server.wire.Newest) < compat.Version4:
		return Errorf(Incompatible, "the caller speaks version %v of the wire protocol, and the node version %v: a release before version 4 works with no later one. "+
			"To upgrade from it, restart every node on the new binary. docs/upgrades.md has the steps, and says when a node can still go back", caller.wire, server.wire)
	case !caller.wire.Overlaps(server.wire):
		return Errorf(Incompatible, "the caller speaks version %v of the wire protocol, and the node version %v: only adjacent releases work together", caller.wire, server.wire)
	case c.Genesis != s.Genesis && c.Genesis != 0 && s.Genesis != 0:
		return Errorf(OtherTerms, "the cluster files of the caller and of the node differ in the chain id, the genesis or the number of groups")
	case c.Group != s.Group && c.Group != 0 && s.Group != 0:
		return Errorf(OtherTerms, "the caller has the host in group %d, but its own cluster file has it in group %d", c.Group-1, s.Group-1)
	}
	return nil
}

// An admission is what a server demands of its callers, beyond a certificate.
type admission struct {
	// Log names the log that the node follows. Unless it is 0, callers that name another are refused.
	Log atomic.Uint64
	// OldestOperator is the lowest serial number of an operator's certificate that has not been revoked: see certs.Revoked.
	OldestOperator atomic.Uint64

	members atomic.Pointer[memberList]
	rules   atomic.Uint32
	lease   atomic.Pointer[func(cluster.Role) error]
}

// A memberList says which nodes may call, and what the others are told.
type memberList struct {
	roles map[string]cluster.Role
	// isAwaited means that the node does not know its list yet, so it can't call anybody a stranger.
	isAwaited bool
}

// SetMembers refuses, from now on, all callers but the operator and these nodes, on open connections too.
func (a *admission) SetMembers(nodes []cluster.Node) {
	roles := make(map[string]cluster.Role, len(nodes))
	for _, n := range nodes {
		roles[n.Name] = n.Role
	}
	a.members.Store(&memberList{roles: roles})
}

// AwaitMembers answers NotReady to all callers but the operator and the node itself, until SetMembers.
func (a *admission) AwaitMembers(self cluster.Node) {
	a.members.Store(&memberList{roles: map[string]cluster.Role{self.Name: self.Role}, isAwaited: true})
}

// RequireRules refuses, from now on, callers that do not know this version of the log's rules.
// Call it before anything that was made under them can be handed out. The version never goes back.
func (a *admission) RequireRules(v compat.Version) {
	for old := a.rules.Load(); old < uint32(v) && !a.rules.CompareAndSwap(old, uint32(v)); {
		old = a.rules.Load()
	}
}

// RequireLease refuses, from now on, each new call with the error that lapsed returns for its caller's role, if any.
// An operator who shows a pass needs no lease: see certs.IsPass.
func (a *admission) RequireLease(lapsed func(caller cluster.Role) error) { a.lease.Store(&lapsed) }

func (a *admission) checkLease(c *caller) error {
	if lapsed := a.lease.Load(); lapsed != nil && !c.hasPass {
		return (*lapsed)(c.role)
	}
	return nil
}

// admit is asked before a call runs, and again before its reply leaves.
func (a *admission) admit(c *caller, anyCertificate bool) error {
	if members := a.members.Load(); members != nil && !anyCertificate && c.role != cluster.Operator && members.roles[c.name] != c.role {
		if members.isAwaited {
			return Errorf(NotReady, "this node has yet to hear the list of nodes since it started")
		}
		return Errorf(NotMember, "%s %s is not on this node's list of nodes, or is in quarantine", c.role, c.name)
	}
	if c.role == cluster.Operator && certs.Revoked(c.serial, a.OldestOperator.Load()) {
		return Errorf(Denied, "this operator's certificate has been revoked")
	}
	if theirs, ours := c.log.Load(), a.Log.Load(); theirs != ours && theirs != 0 && ours != 0 {
		return Errorf(OtherLog, "the caller follows log %016x, but this node follows %016x", theirs, ours)
	}
	readsLog := c.role != cluster.Agent // one that is shut out could not even be told to restart on a newer binary
	if rules := compat.Version(a.rules.Load()); rules != 0 && readsLog && !c.hello.rules.Contains(rules) {
		return Errorf(Incompatible, "the log follows version %d of its rules, and the binary of %s knows %v", rules, c.name, c.hello.rules)
	}
	return nil
}
