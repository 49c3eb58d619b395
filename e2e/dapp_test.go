//go:build slow

package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/big"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/gateway/quota"
)

const dappChainID = 70001

// A team joins a real network and brings its users, as docs/dapps.md tells it to. Beside a stranger who takes all that
// is allowed, no user gets an error, the front ends hear every event once and in order, and the indexer reads old state.
func TestADappBesideAStranger(t *testing.T) {
	needClients(t)
	t.Parallel()
	dependOn(t, "dapp", "dapp/contracts", "dapp/indexer", "dapp/indexer/src", "tools")
	const teamName, groups = "guestbook", 2
	site := layOut(t, "--chain-id", fmt.Sprint(dappChainID), "--groups", fmt.Sprint(groups), "--gateways", "2", "--retention", "5s")
	site.start()
	// The quotas of state are small, so that the stranger reaches its share in seconds and not in a quarter of an hour.
	site.operate("team", "set", "anonymous", "--state", "1MiB")
	teamURL := site.url + "/?key=" + site.operate("team", "add", teamName, "--gas", "10M", "--state", "1MiB")

	guestbook, unsponsored := deployGuestbook(t, teamURL), deployGuestbook(t, teamURL)
	run(t, nil, foundry(t, "cast"), "rpc", "--rpc-url", teamURL, "weft_sponsor", guestbook.Hex())
	site.operate("team", "set", teamName, "--deploy") // which returns once every gateway is up to date, however busy the machine is

	wallets := []string{"WEFT_RPC=" + site.url, "GUESTBOOK=" + guestbook.Hex()}
	stopFile := filepath.Join(t.TempDir(), "stop")
	users := startNode(t, "The users", ".", wallets, "dapp/users.js", stopFile)
	frontEnds := []indexer{
		startNode(t, "The front end with a filter", ".", wallets, "dapp/frontend.js", "http"),
		startNode(t, "The front end with a subscription", ".", wallets, "dapp/frontend.js", "websocket"),
	}
	for _, page := range frontEnds {
		await(t, page.name+" hears an event", func() bool { return page.found(t) != "" })
	}

	stranger := newStranger(t, site.url)
	awaitAnswer := func(what, words string) {
		await(t, fmt.Sprintf("the stranger's %s get %q", what, words), func() bool {
			users.found(t) // which fails if a user has had an error
			return stranger.got(what, words)
		})
	}
	stranger.startSigning("sponsored messages", guestbook)
	stranger.startSigning("unsponsored messages", unsponsored)
	for _, what := range []string{"sponsored messages", "unsponsored messages"} {
		awaitAnswer(what, "has had its share of the gas")
		awaitAnswer(what, "has had its share of the state")
	}
	// Its reading comes second, because that leaves it few calls for transactions.
	stranger.startReading()
	awaitAnswer("reads", "rate limit exceeded")
	awaitAnswer("subscriptions", "an event")
	before := len(linesOf(users.found(t)))
	await(t, "more users have come", func() bool { return len(linesOf(users.found(t))) >= before+30 })

	if err := os.WriteFile(stopFile, nil, 0o644); err != nil {
		t.Fatal(err)
	}
	await(t, "the last user has left", func() bool { return strings.HasSuffix(users.found(t), "done\n") })
	signed := linesOf(strings.TrimSuffix(users.found(t), "done\n"))

	// The indexer comes late, when no ordinary host has the state of its first blocks.
	teamClient := dial(t, teamURL)
	firstBlock, _ := new(big.Int).SetString(strings.Fields(signed[0])[2], 10)
	await(t, "the first user's block is pruned", func() bool {
		_, err := teamClient.StorageAt(t.Context(), guestbook, common.Hash{}, firstBlock)
		return err != nil && strings.Contains(err.Error(), "pruned")
	})
	for group := range groups {
		site.addArchive(group)
	}
	indexer := startPonder(t, "dapp", "indexer", []string{"WEFT_RPC=" + teamURL, "GUESTBOOK=" + guestbook.Hex()})
	await(t, "the indexer has the last user's event", func() bool { return strings.Contains(indexer.found(t), signed[len(signed)-1]) })
	stranger.stop()
	if stranger.got("sponsored messages", teamName) {
		t.Error("the stranger was told the sponsor's name")
	}

	// The sponsor has paid for two deployments, and for every signature in its guestbook.
	var count int
	if _, err := fmt.Sscan(run(t, nil, foundry(t, "cast"), "call", "--rpc-url", site.url, guestbook.Hex(), "count()(uint256)"), &count); err != nil {
		t.Fatal(err)
	}
	await(t, "the team is charged", func() bool {
		var statement quota.Statement
		err := json.Unmarshal([]byte(run(t, nil, foundry(t, "cast"), "rpc", "--rpc-url", teamURL, "weft_quota")), &statement)
		return err == nil && statement.Total.Transactions == int64(2+count)
	})

	await(t, "the indexer has every event", func() bool { return len(linesOf(indexer.found(t))) >= count })
	events := checkOldState(t, linesOf(indexer.found(t)), count)
	for _, own := range signed {
		if !slices.Contains(events, own) {
			t.Errorf("the indexer lacks a user's event: %s", own)
		}
	}
	for _, page := range frontEnds {
		await(t, page.name+" hears the last event", func() bool { return slices.Contains(linesOf(page.found(t)), events[count-1]) })
		// A page hears all from when it was opened.
		if heard := linesOf(page.found(t)); !slices.Equal(heard, events[max(count-len(heard), 0):]) {
			t.Errorf("%s heard\n%s\nof\n%s", page.name, page.found(t), strings.Join(events, "\n"))
		}
	}
	t.Logf("%d events, of which %d are users'\n%s", count, len(signed), site.operate("team", "list"))
}

// checkOldState demands that the indexer has the events numbered from 1 to count, and that with each it read
// the number of the last one in that block. It returns the events as the front ends describe them.
func checkOldState(t *testing.T, indexed []string, count int) (events []string) {
	if len(indexed) != count {
		t.Fatalf("the indexer has %d events, not %d", len(indexed), count)
	}
	events = make([]string, count)
	lastInBlock := map[int]int{}
	for i, line := range slices.Backward(indexed) {
		var number, block, read int
		var guest string
		_, err := fmt.Sscan(line, &number, &guest, &block, &read)
		lastInBlock[block] = max(lastInBlock[block], number)
		if err != nil || number != i+1 || read != lastInBlock[block] {
			t.Fatalf("the indexer has event %d as %q, and the last in that block is %d: %v", i+1, line, lastInBlock[block], err)
		}
		events[i] = fmt.Sprint(number, " ", guest, " ", block)
	}
	return events
}

// deployGuestbook uses an account that has no funds, since gas is free.
func deployGuestbook(t *testing.T, url string) common.Address {
	build := t.TempDir()
	env := []string{"FOUNDRY_SRC=dapp/contracts", "FOUNDRY_OUT=" + filepath.Join(build, "out"), "FOUNDRY_CACHE_PATH=" + filepath.Join(build, "cache")}
	output := run(t, env, foundry(t, "forge"), "create", "dapp/contracts/Guestbook.sol:Guestbook", "--broadcast", "--rpc-url", url, "--private-key", common.Hash{1}.Hex())
	deployed := regexp.MustCompile(`Deployed to: (0x\w+)`).FindStringSubmatch(output)
	if deployed == nil {
		t.Fatal("forge names no address")
	}
	return common.HexToAddress(deployed[1])
}

// foundry returns the path of forge or cast itself: npm's wrapper loses the exit status.
func foundry(t *testing.T, tool string) string {
	paths, err := filepath.Glob("node_modules/@foundry-rs/" + tool + "-*/bin/" + tool)
	if err != nil || len(paths) == 0 {
		t.Fatal(errors.Join(err, errors.New(tool+" is not installed")))
	}
	return paths[0]
}

func linesOf(text string) []string {
	return strings.FieldsFunc(text, func(r rune) bool { return r == '\n' })
}
