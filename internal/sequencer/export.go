package sequencer

import (
	"context"

	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/sequencer/order"
	"weft.dev/weft/internal/sequencer/table"
)

// exportedAtOnce keys make a page of the table. The log waits while one is read.
const exportedAtOnce = 8192

func (s *sequencer) serveExports() {
	serveRead(s, protocol.ExportLedger, (*order.Machine).ExportLedger)
	protocol.ExportTable.HandleInline(s.env.Server, func(_ context.Context, request *protocol.TableRequest, reply func(*protocol.TablePage, error)) {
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
	return page, extendPage(s.ctx, s.table, page)
}

// extendPage adds some of a table's keys to a page, from its Next on.
func extendPage(ctx context.Context, from *table.Table, page *protocol.TablePage) error {
	keys, values, err := from.Scan(ctx, page.Next, exportedAtOnce+1)
	if err != nil {
		return err
	}
	if page.More = len(keys) > exportedAtOnce; page.More {
		page.Next, keys = keys[exportedAtOnce], keys[:exportedAtOnce]
	}
	for _, key := range keys {
		order.AddToPage(page, key, values[key])
	}
	return nil
}
