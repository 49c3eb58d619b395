package sequencer

import (
	"context"

	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/sequencer/order"
	"weft.dev/weft/internal/sequencer/raftstore"
)

func (s *sequencer) serveExports() {
	serveRead(s, protocol.ExportLedger, (*order.Machine).ExportLedger)
	protocol.ExportTable.HandleInline(s.Env.Server, func(_ context.Context, request *protocol.TableRequest, reply func(*protocol.TablePage, error)) {
		s.inbox.addRead(func(m *order.Machine, err error) {
			if err != nil {
				reply(nil, err)
			} else {
				reply(s.exportTable(m, request))
			}
		})
	})
}

func (s *sequencer) exportTable(m *order.Machine, request *protocol.TableRequest) (*protocol.TablePage, error) {
	page := &protocol.TablePage{Block: m.Head().Block, Next: request.From}
	return page, raftstore.ExtendPage(s.Ctx, s.table, page)
}
