package filters

import (
	"context"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common/lru"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
)

const (
	// rememberedFilters is as many as the log can have.
	rememberedFilters = 1 << 17
	// answerTimeout is how long a gateway may take before it is suspected.
	answerTimeout = 2 * time.Second
	// stragglerTime is how often an inquiry looks whether it can do without the answers that are missing.
	stragglerTime = 50 * time.Millisecond
)

// news is how far this gateway knows filters to have got, which may be further than the log does.
// It spares polls a search, and keeps a reply from being repeated if its gateway died before the log heard of it.
type news struct {
	mu   sync.Mutex
	byID lru.BasicLRU[string, protocol.Watermark]
}

func newNews() *news {
	return &news{byID: lru.NewBasicLRU[string, protocol.Watermark](rememberedFilters)}
}

// note adds to what is known of a filter, and returns all of it.
func (n *news) note(id string, given protocol.Watermark) protocol.Watermark {
	n.mu.Lock()
	defer n.mu.Unlock()
	known, _ := n.byID.Get(id)
	if !known.Covers(given) {
		known = known.Join(given)
		n.byID.Add(id, known)
	}
	return known
}

// Serve answers the other gateways.
func (r *Registry) Serve(server *rpc.Server) {
	protocol.FilterNews.HandleInline(server, func(_ context.Context, request *protocol.FilterNewsRequest, reply func(*protocol.FilterNewsReply, error)) {
		reply(r.answer(request), nil)
	})
}

func (r *Registry) answer(request *protocol.FilterNewsRequest) *protocol.FilterNewsReply {
	if l, ok := r.leases.Load(request.Lease); ok {
		return l.(*Lease).state()
	}
	return &protocol.FilterNewsReply{Given: r.news.note(request.ID, request.Given)}
}

// tellAll tells every gateway that a reply has been written. It does not wait.
func (r *Registry) tellAll(id string, given protocol.Watermark) {
	r.news.note(id, given)
	request := &protocol.FilterNewsRequest{ID: id, Given: given}
	for _, other := range r.network.Others(r.network.WithRole(cluster.Gateway)) {
		protocol.FilterNews.Go(other.Peer, request, func(*protocol.FilterNewsReply, error) {})
	}
}

// ask sends a request to some gateways at once. It returns a reply for each, which is nil if none came before the answers were needless.
func (r *Registry) ask(gateways []*peers.Member, request *protocol.FilterNewsRequest, isNeedless func() bool) []*protocol.FilterNewsReply {
	type answer struct {
		index int
		reply *protocol.FilterNewsReply
	}
	replies, answers := make([]*protocol.FilterNewsReply, len(gateways)), make(chan answer, len(gateways))
	for i, gateway := range gateways {
		go func() { answers <- answer{i, r.askOne(gateway, request)} }()
	}
	for missing := len(gateways); missing > 0; {
		select {
		case a := <-answers:
			replies[a.index] = a.reply
			missing--
		case <-time.After(stragglerTime):
			if isNeedless() {
				return replies
			}
		}
	}
	return replies
}

func (r *Registry) askOne(gateway *peers.Member, request *protocol.FilterNewsRequest) *protocol.FilterNewsReply {
	if gateway.Name == r.self {
		return r.answer(request)
	}
	_, suspected := r.suspected.Load(gateway.Name)
	answer := make(chan *protocol.FilterNewsReply, 1)
	protocol.FilterNews.Go(gateway.Peer, request, func(reply *protocol.FilterNewsReply, err error) {
		if err == nil {
			r.suspected.Delete(gateway.Name)
		}
		answer <- reply
	})
	if suspected {
		return nil
	}
	select {
	case reply := <-answer:
		return reply
	case <-time.After(answerTimeout):
		r.suspected.Store(gateway.Name, true)
		return nil
	}
}
