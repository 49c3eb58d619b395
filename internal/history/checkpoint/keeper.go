package checkpoint

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/naming"
	"weft.dev/weft/internal/platform/objects"
	"weft.dev/weft/internal/platform/rpc"
)

const storeTimeout = 5 * time.Second

// A Keeper holds one history node's copy of the vows, whichever side they are of. It is safe for concurrent use.
//
// A store can't tell that it has been emptied, or put back to an old copy. So a keeper counts toward a quorum only once it has
// copied the vows of every history node, after it started and after the list of those nodes last changed. From then on it also
// has each vow in memory, which it loses only together with its right to count.
type Keeper struct {
	Name  string // of its node
	Store objects.Store
	// Shared says that all nodes have the same store, which is then a quorum by itself.
	Shared bool
	// Nodes returns the sorted names of the history nodes, as far as this node knows.
	Nodes func() []string
	// AskOthers has Answer called on the other history nodes, and returns the replies that come in time, by name.
	AskOthers func(*protocol.VowsRequest) map[string]*protocol.VowsReply

	mu sync.Mutex
	// remembered loses a vow only to a request that adds a vow which implies it.
	remembered []protocol.Vow
	// copiedFrom is nil, or else the present Nodes. Each of them has given that same list, and its vows are remembered.
	copiedFrom []string
}

// Answer answers protocol.Vows.
func (k *Keeper) Answer(ctx context.Context, request *protocol.VowsRequest) (*protocol.VowsReply, error) {
	stored, err := update(ctx, k.Store, request)
	if err != nil {
		return nil, err
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	k.remembered = union(union(without(k.remembered, request.Drop), request.Add), stored)
	nodes := k.Nodes()
	if !slices.Equal(k.copiedFrom, nodes) {
		k.copiedFrom = nil
	}
	return &protocol.VowsReply{Vows: k.remembered, Nodes: nodes, Counts: k.copiedFrom != nil}, nil
}

// A poll is what the keepers have answered to one request.
type poll struct {
	nodes    []string
	vows     []protocol.Vow // of all who answered
	counting int            // how many of the nodes have answered, have the same list, and count
	absent   []string       // the nodes that have not answered, or have another list
}

// askAll begins with the keeper itself. So whoever copies from all nodes, after any other node has taken a vow, finds the vow here.
func (k *Keeper) askAll(ctx context.Context, request *protocol.VowsRequest) (*poll, error) {
	own, err := k.Answer(ctx, request)
	if err != nil {
		return nil, err
	}
	p, replies := &poll{nodes: own.Nodes}, k.AskOthers(request)
	replies[k.Name] = own
	for _, reply := range replies {
		p.vows = union(p.vows, reply.Vows)
	}
	for _, name := range p.nodes {
		// The list comes from the log, so it can fork too. Majorities of two lists need not share a node.
		if reply := replies[name]; reply == nil || !slices.Equal(reply.Nodes, p.nodes) {
			p.absent = append(p.absent, name)
		} else if reply.Counts {
			p.counting++
		}
	}
	return p, nil
}

// Exchange has every keeper within reach answer a request, and returns all their vows. It fails unless those keepers are a quorum.
func (k *Keeper) Exchange(ctx context.Context, request *protocol.VowsRequest) ([]protocol.Vow, error) {
	p, err := k.askAll(ctx, request)
	if err != nil {
		return nil, err
	}
	if k.Shared || 2*p.counting > len(p.nodes) {
		return p.vows, nil
	}
	remedy := "Try again in a few seconds"
	if len(p.absent) > 0 {
		remedy = fmt.Sprintf("The operator must bring back %s, or remove a node whose disk is lost for good", strings.Join(p.absent, " and "))
	}
	return nil, rpc.Errorf(rpc.NotReady, "to sign a checkpoint takes over half of the %d history nodes, and only %d can tell what the key has signed: "+
		"a node that has started must first hear from all the others. %s", len(p.nodes), p.counting, remedy)
}

// Copy gives the keeper's store every vow that a keeper within reach has. If all are within reach, this keeper counts from then on.
func (k *Keeper) Copy(ctx context.Context) error {
	p, err := k.askAll(ctx, &protocol.VowsRequest{})
	if err != nil {
		return err
	}
	stored, err := update(ctx, k.Store, &protocol.VowsRequest{})
	if err != nil {
		return err
	}
	if _, err := k.Answer(ctx, &protocol.VowsRequest{Add: without(p.vows, stored)}); err != nil {
		return err
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if len(p.absent) == 0 && slices.Equal(p.nodes, k.Nodes()) {
		k.copiedFrom = p.nodes
	}
	return nil
}

func without(vows, unwanted []protocol.Vow) []protocol.Vow {
	return slices.DeleteFunc(slices.Clone(vows), func(p protocol.Vow) bool { return slices.Contains(unwanted, p) })
}

func union(some, more []protocol.Vow) []protocol.Vow {
	return slices.Concat(some, without(more, some))
}

// VowsDirectory has an empty object for each vow.
const VowsDirectory = "vows"

const vowFormat = VowsDirectory + "/%x-%012d-%016x"

func nameOf(p protocol.Vow) string { return fmt.Sprintf(vowFormat, p.Signer[:], p.Block, p.Hash) }

// update changes the vows in a store, and then lists them.
func update(ctx context.Context, store objects.Store, request *protocol.VowsRequest) ([]protocol.Vow, error) {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	for _, vow := range request.Add {
		if err := store.Put(ctx, nameOf(vow), strings.NewReader(""), 0); err != nil {
			return nil, err
		}
	}
	for _, vow := range request.Drop {
		if err := store.Delete(ctx, nameOf(vow)); err != nil {
			return nil, err
		}
	}
	// A folder is not listed at one moment. So a listing may miss both a new vow and the vow that it replaces, but then the next listing differs.
	listed, err := store.List(ctx, VowsDirectory, "")
	for isStable := false; !isStable && err == nil; err = cmp.Or(err, ctx.Err()) {
		before := listed
		listed, err = store.List(ctx, VowsDirectory, "")
		isStable = slices.Equal(listed, before)
	}
	if err != nil {
		return nil, err
	}
	var vows []protocol.Vow
	for _, object := range listed {
		var p protocol.Vow
		var signer []byte
		if naming.Scan(object.Name, vowFormat, &signer, &p.Block, &p.Hash) {
			p.Signer = common.BytesToAddress(signer)
			vows = append(vows, p)
		}
	}
	return vows, nil
}
