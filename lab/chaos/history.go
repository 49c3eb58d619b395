package chaos

import (
	"encoding/json"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"weft.dev/weft/internal/history"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/lab/checker"
)

// historyOf gives a seed its history nodes: one or two that share a folder, or three with a folder each.
func historyOf(seed uint64) (nodes int, store string) {
	if nodes = 1 + int(seed/3%3); nodes < 3 {
		store = devnet.HistoryFolder
	}
	return nodes, store
}

// outlast keeps a fault in force for longer than a short retention, so that whatever could be pruned would be.
func (s *stage) outlast(r *rand.Rand) {
	s.while(r)
	s.sleep(s.record.Retention * 5 / 2) // relays prune a whole era at a time, and some seconds late
}

// killWriter kills whichever history node seals, again and again. At last it leaves all of them dead for a while.
func (s *stage) killWriter(r *rand.Rand) {
	nodes := s.File.WithRole(cluster.History)
	for range 3 {
		i := slices.IndexFunc(nodes, func(n cluster.Node) bool { return hasty.metrics(n)["weft_history_writing"] == 1 })
		mishaps[pick(r, []string{"kill", "power-loss"})].do(s, r, []string{nodes[max(i, 0)].Name})
		s.while(r)
	}
	all := s.role(cluster.History)
	defer s.note(&checker.Fault{}, "%v killed, for longer than the retention", all)()
	s.do(launch.Kill, all...)
	s.outlast(r)
	s.do(launch.Start, all...)
}

// takeStoreAway hides history's folders, as a lost mount would, and may restart the nodes meanwhile.
func (s *stage) takeStoreAway(r *rand.Rand) {
	nodes, folders := s.role(cluster.History), []string{filepath.Join(s.dir, s.File.History.Store)}
	if s.File.History.Store == "" {
		folders = nil
		for _, name := range nodes {
			folders = append(folders, filepath.Join(s.disk(name), history.OwnStore))
		}
	}
	defer s.note(&checker.Fault{}, "history's store is away")()
	hidden := func(folder string) string { return filepath.Join(s.dir, "away-"+filepath.Base(filepath.Dir(folder))) }
	restart := r.IntN(2) == 0
	for _, folder := range folders {
		s.check(os.Rename(folder, hidden(folder)))
	}
	if restart {
		s.kill(r, nodes)
	}
	s.outlast(r)
	if restart { // a process that may lose power has to begin with all its files
		s.do(launch.Kill, nodes...)
		defer s.do(launch.Start, nodes...)
	}
	for _, folder := range folders {
		s.check(os.Rename(hidden(folder), folder))
	}
}

// readPast asks about something of any age: a receipt, which it may send for again, a block, or some logs.
func (l *load) readPast(r *rand.Rand) {
	l.mu.Lock()
	earlier := pick(r, l.calls)
	l.mu.Unlock()
	var receipt struct {
		TransactionHash string
		BlockNumber     hexutil.Uint64
	}
	if earlier.Method != "eth_sendRawTransactionSync" || !earlier.Found() || json.Unmarshal(earlier.Result, &receipt) != nil {
		return
	}
	switch block := receipt.BlockNumber; r.IntN(6) {
	case 0:
		l.call(l.ctx, l.any(), readWait, earlier.Method, earlier.Params[0], sendWait.Milliseconds())
	case 1:
		l.read(l.ctx, "eth_getBlockByNumber", block, false)
	case 2:
		l.read(l.ctx, "eth_getLogs", logsOf(max(block-min(block, blocksInRange-1), l.firstBlock), block, nil))
	default:
		l.read(l.ctx, "eth_getTransactionReceipt", receipt.TransactionHash)
	}
}
