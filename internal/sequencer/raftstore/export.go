package raftstore

import (
	"context"

	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/sequencer/order"
	"weft.dev/weft/internal/sequencer/table"
)

// exportedAtOnce keys make a page of the table. The log waits while one is read.
const exportedAtOnce = 8192

// ExtendPage adds some of a table's keys to a page, from its Next on.
func ExtendPage(ctx context.Context, from *table.Table, page *protocol.TablePage) error {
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
