package membership

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/health"
	"weft.dev/weft/internal/platform/peers"
)

// handOverFilters has the gateways that stay take the copies of clients' filters that they will have to keep. That is needed even if
// the one that goes is down, or each removal would leave a copy fewer. But only one that runs, and has copies, is held back if it fails.
func (e *Editor) handOverFilters(ctx context.Context, change *protocol.ChangeRequest) error {
	if n, _ := e.File.Node(change.Remove); n.Role != cluster.Gateway {
		return nil
	}
	if len(e.network.WithRole(cluster.Gateway)) == 1 { // the leader refuses, unless it only gets another address. That is a restart
		return nil
	}
	answered, why := e.copyFilters(ctx, change.Remove)
	if why == nil || !slices.Contains(answered, change.Remove) {
		return nil
	}
	leaving := health.AskAll([]*peers.Member{e.network.Member(change.Remove)}, protocol.CopyFilters, &protocol.CopyFiltersRequest{})[change.Remove]
	if leaving != nil && leaving.Kept == 0 {
		return nil
	}
	return fmt.Errorf("refused: %s may hold the last copy of clients' filters, which --force drops: %w", change.Remove, why)
}

// copyFilters has each gateway that is ready take the copies that it keeps without the leaving one, from all that answer. It returns those.
func (e *Editor) copyFilters(ctx context.Context, leaving string) (answered []string, _ error) {
	gateways := e.network.WithRole(cluster.Gateway)
	var request protocol.CopyFiltersRequest
	var heirs []*peers.Member
	states := health.AskAll(gateways, protocol.Health, &protocol.None{})
	for _, m := range gateways {
		state := states[m.Name]
		if state != nil {
			request.From = append(request.From, m.Name)
		}
		if state != nil && state.NotReady == "" && m.Name != leaving {
			heirs, request.Among = append(heirs, m), append(request.Among, m.Name)
		}
	}
	copying, cancel := context.WithTimeout(ctx, changeTimeout)
	defer cancel()
	var calls sync.WaitGroup
	failures := make([]error, len(heirs))
	for i, m := range heirs {
		calls.Go(func() {
			if _, err := protocol.CopyFilters.Call(copying, m.Peer, &request); err != nil {
				failures[i] = fmt.Errorf("%s: %w", m.Name, err)
			}
		})
	}
	calls.Wait()
	if len(heirs) == 0 {
		return request.From, errors.New("no other gateway is ready")
	}
	return request.From, errors.Join(failures...)
}
