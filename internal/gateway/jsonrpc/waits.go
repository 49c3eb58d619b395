package jsonrpc

import (
	"container/list"
	"context"
	"sync"
	"time"
)

const (
	// After resendAge, clients are advised to send again. A client that still listens sends again at once
	// when its wait is ended, which ends the next. So no younger wait is ended while there is some slack.
	resendAge = 5 * time.Second
	// A socket's later sends join a wait during the first of so many parts of its least age. A context for each send would slow the main path.
	sharedWaitParts = 25
)

// A waitList keeps requests that wait from using up their client's share of a limit.
//
// Nothing tells in advance which request will wait for a group that is down. And a client that gives up on a call and sends it again
// leaves no sign on a WebSocket, or behind some proxies. Such calls pile up, and would shut out the client's calls for healthy groups (P5).
// So when a client's waits weigh more than there is room for, the oldest end as if they had timed out. A send's transaction goes on.
type waitList struct {
	// room is what one client's waits may weigh. Half as much again must still be below the client's share, since a wait takes a moment to end.
	room    func(client string) int
	madeWay func() // counts a wait that is ended
	// No wait is ended before leastAge, and none before usualAge unless the waits weigh half as much again as the room.
	leastAge, usualAge time.Duration

	mu       sync.Mutex
	byClient map[string]*clientWaits // only clients that have a wait
}

type clientWaits struct {
	list.List     // of *waiting, oldest first
	weight    int // of all of them
}

// A waiting is one request, or the lone sends that came on one socket at about the same time.
type waiting struct {
	ctx    context.Context // ends with errMadeWay, or once its weight is 0
	cancel context.CancelCauseFunc
	client string
	began  time.Time

	// The list's lock guards these.
	weight int
	place  *list.Element // nil once ctx has been cancelled
}

func newWaitList(room func(client string) int, madeWay func()) *waitList {
	return &waitList{room: room, madeWay: madeWay, leastAge: lingerAge, usualAge: resendAge, byClient: map[string]*clientWaits{}}
}

// begin lists a request. The caller gives its calls the wait's context, and must end the wait.
func (l *waitList) begin(ctx context.Context, client string, weight int) *waiting {
	return l.join(ctx, client, weight, new(*waiting))
}

// join is begin for a call that may share the wait in latest, which the list's lock guards. The caller must take its weight off again with add.
func (l *waitList) join(ctx context.Context, client string, weight int, latest **waiting) *waiting {
	now := time.Now()
	l.mu.Lock()
	defer l.mu.Unlock()
	waits := l.byClient[client]
	if waits == nil {
		waits = new(clientWaits)
		l.byClient[client] = waits
	}
	w := *latest
	if w == nil || w.place == nil || now.Sub(w.began) >= l.leastAge/sharedWaitParts {
		w = &waiting{client: client, began: now}
		w.ctx, w.cancel = context.WithCancelCause(ctx)
		w.place, *latest = waits.PushBack(w), w
	}
	w.weight, waits.weight = w.weight+weight, waits.weight+weight
	for {
		oldest := waits.Front().Value.(*waiting)
		if oldest == w || !l.mustMakeWay(client, now.Sub(oldest.began), waits.weight) {
			return w
		}
		l.unlist(oldest, errMadeWay)
		l.madeWay()
	}
}

// mustMakeWay takes the age of a client's oldest wait, and the weight of all its waits.
func (l *waitList) mustMakeWay(client string, age time.Duration, weight int) bool {
	if age < l.leastAge {
		return false
	}
	room := l.room(client)
	if age < l.usualAge {
		room += room / 2
	}
	return weight > room
}

// add changes a wait's weight. The wait ends if none is left.
func (l *waitList) add(w *waiting, weight int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if w.place == nil {
		return
	}
	l.byClient[w.client].weight += weight
	if w.weight += weight; w.weight == 0 {
		l.unlist(w, nil)
	}
}

// end may be called repeatedly.
func (l *waitList) end(w *waiting) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if w.place != nil {
		l.unlist(w, nil)
	}
}

func (l *waitList) unlist(w *waiting, cause error) {
	waits := l.byClient[w.client]
	waits.Remove(w.place)
	waits.weight, w.place = waits.weight-w.weight, nil
	if waits.Len() == 0 {
		delete(l.byClient, w.client)
	}
	w.cancel(cause)
}

func hasMadeWay(ctx context.Context) bool { return context.Cause(ctx) == errMadeWay }

// roomForSends is in units of one lone send, or waitBytes. A client alone gets a third of the sends and a quarter of the
// bytes, where its share is half. It gets fewer bytes if its reads hold some. Large reads start only while it holds under a third: see holdDecoded.
func (s *Server) roomForSends(client string) int {
	return min(s.sends.Free()/2, min(s.heldBytes.Slack(client), s.heldReplyBytes.Slack(client))/2/waitBytes)
}

// roomForPosts is in connections, of which an address alone gets a third.
func (s *Server) roomForPosts(string) int { return s.connections.Free() / 2 }
