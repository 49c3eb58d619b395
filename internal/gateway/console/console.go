// Package console is the read-only web page on each gateway. The page polls
// /console/health, and gets all else from the same JSON-RPC as any client.
// It has no outside assets, and costs nothing while nobody looks.
package console

import (
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/gateway/chain"
	"weft.dev/weft/internal/gateway/identity"
	"weft.dev/weft/internal/gateway/share"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/health"
	"weft.dev/weft/internal/platform/peers"
)

type console struct {
	network *peers.Network
	work    *share.Work
}

// New returns the handler of a gateway's GET requests.
func New(n *peers.Network, work *share.Work) http.Handler {
	c, monitor, mux := console{n, work}, health.NewMonitor(n), http.NewServeMux()
	mux.HandleFunc("GET /{$}", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "text/html; charset=utf-8")
		w.Header().Set("Content-Security-Policy", "default-src 'none'; connect-src 'self'; img-src data:; script-src '"+scriptHash()+"'; style-src 'unsafe-inline'")
		_, _ = w.Write(page()) // the reader has left
	})
	mux.HandleFunc("GET /console/health", func(w http.ResponseWriter, r *http.Request) {
		reply(w, visibleTo(identity.Of(r.Context()), monitor.Look()))
	})
	mux.HandleFunc("GET /console/methods", func(w http.ResponseWriter, _ *http.Request) { reply(w, methods()) })
	mux.HandleFunc("GET /console/events", func(w http.ResponseWriter, _ *http.Request) { reply(w, events()) })
	mux.HandleFunc("GET /console/position/{position}", c.position)
	mux.HandleFunc("GET /console/timeline/{hash}", c.timeline)
	serveLinks(mux)
	return mux
}

// visibleTo returns a report without any team but the client's own. A client without a key has none.
func visibleTo(client string, whole *health.Report) *health.Report {
	report := *whole
	report.TeamCount, report.Teams = 0, nil
	for _, team := range whole.Teams {
		if team.Name == client {
			report.Teams = append(report.Teams, team)
		}
	}
	return &report
}

func reply(w http.ResponseWriter, value any) {
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Cache-Control", "no-store")
	_ = json.NewEncoder(w).Encode(value) // the reader has left
}

// position answers with the hash of the transaction that was attempted there.
func (c console) position(w http.ResponseWriter, r *http.Request) {
	position, err := strconv.ParseUint(r.PathValue("position"), 10, 63)
	if err != nil || position == 0 {
		http.Error(w, "a position is a number from 1 up", http.StatusBadRequest)
		return
	}
	ctx, cancel := context.WithTimeout(r.Context(), 3*time.Second)
	defer cancel()
	if head, err := c.network.Latest(ctx); err == nil && position > uint64(head.Position) {
		http.Error(w, "the log ends at position "+strconv.FormatUint(uint64(head.Position), 10), http.StatusNotFound)
		return
	}
	request := &protocol.EntriesRequest{Positions: []entry.Position{entry.Position(position)}}
	found, err := chain.LookUp(ctx, c.work, c, func(ctx context.Context) (*protocol.EntriesReply, error) {
		found, _, err := peers.AskLog(ctx, c.network, protocol.Entries, request, peers.Patience)
		return found, err
	})
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	reply(w, found.Entries[0].Hash)
}

type timeline struct {
	Gateway string `json:"gateway"`
	Steps   []step `json:"steps"`
}

type step struct {
	Name   string `json:"name"`
	Micros int64  `json:"micros"`
}

// timeline answers with the account of each gateway that remembers a transaction.
func (c console) timeline(w http.ResponseWriter, r *http.Request) {
	gateways := c.network.WithRole(cluster.Gateway)
	if c.work.Pay(r.Context(), identity.Of(r.Context()), time.Duration(len(gateways))*protocol.TimelineCost) != nil {
		return // the reader has left
	}
	replies := health.AskAll(gateways, protocol.Timeline, &protocol.FindRequest{Hash: common.HexToHash(r.PathValue("hash"))})
	timelines := []timeline{}
	for _, gateway := range gateways {
		if answer := replies[gateway.Name]; answer != nil && len(answer.Steps) > 0 {
			t := timeline{Gateway: gateway.Name}
			for _, s := range answer.Steps {
				t.Steps = append(t.Steps, step(s))
			}
			timelines = append(timelines, t)
		}
	}
	if len(timelines) == 0 && slices.ContainsFunc(gateways, func(g *peers.Member) bool { return replies[g.Name] == nil }) {
		http.Error(w, "a gateway that may remember it does not answer", http.StatusServiceUnavailable)
		return
	}
	reply(w, timelines)
}
