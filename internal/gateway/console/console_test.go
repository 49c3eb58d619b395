//go:build slow

package console_test

import (
	"context"
	"encoding/json"
	"fmt"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"weft.dev/weft/internal/gateway/console"
	"weft.dev/weft/internal/gateway/share"
	"weft.dev/weft/internal/host"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/placement"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/roles/rolestest"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/lab/demo"
)

type browser struct {
	t   *testing.T
	ctx context.Context
}

// newBrowser fails the test on any exception in a page, or any breach of its content policy.
func newBrowser(t *testing.T) browser {
	path, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("chromium is not installed")
	}
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(path), chromedp.NoSandbox, chromedp.WindowSize(1280, 1000))
	ctx, stopBrowser := chromedp.NewExecAllocator(context.Background(), options...)
	ctx, closeTab := chromedp.NewContext(ctx)
	messages, done := chromedp.Console(ctx), make(chan struct{})
	go func() {
		defer close(done)
		for m, err := range messages {
			if err == nil && (m.IsException() || m.Source == "security") {
				t.Errorf("the page says: %v", m)
			}
		}
	}()
	t.Cleanup(func() { closeTab(); stopBrowser(); <-done })
	return browser{t, ctx}
}

func (b browser) do(steps ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	if err := chromedp.Do(b.ctx, steps...); err != nil {
		b.t.Fatal(err)
	}
}

func (b browser) search(query string) {
	b.t.Helper()
	b.do(chromedp.Evaluate[chromedp.Void]("document.getElementById('query').value = ''"), chromedp.SendKeys("#query", query+"\r"))
}

// until waits for an expression to be true, or a text that is not empty, which it returns.
func (b browser) until(expression string) string {
	b.t.Helper()
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		if value, err := chromedp.Run(b.ctx, chromedp.Evaluate[string]("String(("+expression+") || '')")); err == nil && value != "" {
			return value
		}
	}
	page, _ := chromedp.Run(b.ctx, chromedp.Evaluate[string]("document.body.innerText"))
	b.t.Fatalf("never true: %s\nThe page:\n%s", expression, page)
	return ""
}

// sees waits for an element to show all the texts.
func (b browser) sees(selector string, texts ...string) {
	b.t.Helper()
	list, _ := json.Marshal(texts)
	b.until(fmt.Sprintf("%s.every(text => document.querySelector(%q).innerText.includes(text))", list, selector))
}

func TestTheDemoInABrowser(t *testing.T) {
	b := newBrowser(t)
	c := rolestest.Start(t, cluster.Shape{Gateways: 2, Groups: demo.Groups, History: 1})
	exchange, err := demo.Open(t.Context(), c.File.URLs()[0])
	if err != nil {
		t.Fatal(err)
	}
	traded := make(chan struct{})
	go func() { exchange.Trade(t.Context(), 50); close(traded) }()
	t.Cleanup(func() { <-traded })
	group := placement.ByHash(exchange.Tokens[0], demo.Groups)

	b.do(chromedp.Navigate(c.File.URLs()[1]))
	b.sees("#verdict", "healthy")
	b.sees("#nodes", "sequencer-0 · leads", "gateway-1")
	b.sees("#latency", "ms")
	b.sees("#contracts", strings.ToLower(exchange.Router.Hex()[:8]))
	b.sees("#keys", "group")
	b.until("parseInt(document.getElementById('rate').innerText) > 0")

	b.sees("#latest", "swap")
	swap := b.until("[...document.querySelectorAll('#latest .row')].find(row => row.querySelectorAll('.tag').length >= 3)?.querySelector('a').title")
	b.search(swap)
	b.sees("#lookup", swap, "committed", "swap", "transferFrom", "getReserves", "predict", "execute", "claims")
	b.until("new Set([...document.querySelectorAll('.call')].map(call => getComputedStyle(call).borderLeftColor)).size >= 2")
	b.sees("#events", "Transfer", "from", "value", "Swap", "out0", "group")
	position := b.until(`document.getElementById('lookup').innerText.match(/([\d,]+), in block/)[1]`)
	block := b.until(`document.getElementById('lookup').innerText.match(/in block ([\d,]+)/)[1]`)
	b.search(block)
	b.sees("#lookup h1", "Block "+block)
	b.search(exchange.Tokens[0].Hex())
	b.sees("#lookup", fmt.Sprint("group ", group), "0 ETH", "bytes")
	b.search("position " + position)
	b.sees("#lookup", swap)
	b.search("999999999")
	b.sees("#lookup", "no block 999,999,999")
	b.search("position 999999999")
	b.sees("#lookup", "the log ends at position")
	b.search("<b>what</b>")
	b.sees("#lookup", "Search for a transaction")

	b.search("")
	name := fmt.Sprintf("host-%d-0", group)
	c.Stop(name)
	b.sees("#problems", fmt.Sprintf("Group %d is down", group))
	b.sees("#waiting", fmt.Sprint("group ", group))
	b.until("parseInt(document.getElementById('rate').innerText) > 0") // the others carry on
	c.Start(name, host.Run)
	b.sees("#verdict", "healthy")
	b.sees("#waiting", "No transaction is held up")
}

func TestFourHundredGroupsFitOnAScreen(t *testing.T) {
	b := newBrowser(t)
	c := nodetest.New(t, cluster.Shape{Gateways: 1, Lanes: 1, Forerunners: 1, Groups: 400})
	for _, n := range c.File.Nodes {
		c.Start(n.Name, func(ctx context.Context, env *node.Env) error {
			protocol.Moves.Handle(env.Server, func(context.Context, *protocol.MovesRequest) (*protocol.MovesReply, error) {
				return &protocol.MovesReply{Moves: []protocol.MoveState{{To: 9, Phase: protocol.Copying, Groups: []entry.Group{6}}}}, nil
			})
			env.OnHealth(func(reply *protocol.HealthReply) {
				switch n.Role {
				case cluster.Gateway:
					reply.States, reply.Backlog = map[string]int{"credit": 1200}, 300
				case cluster.Lane:
					reply.Lane = &protocol.LaneHealth{Named: true, Term: 7, BusyPermille: 950, Queued: 64}
				case cluster.Forerunner:
					reply.Forerunner = &protocol.ForerunnerHealth{Ran: 5000, Skipped: 12, Late: 3}
				}
			})
			if env.SetReady(); n.Group == 321 {
				env.SetNotReady("copying from a peer")
				env.SetProgress(0.42)
			}
			<-ctx.Done()
			return nil
		})
	}
	server := clocktest.NewServer(t, console.New(c.Dial(certs.Operator), share.NewWork(1)))
	defer server.Close()

	b.do(chromedp.Navigate(server.URL))
	b.until("document.querySelectorAll('.cell.ok').length === 399")
	b.until("document.getElementById('map').offsetHeight < 600 && [...document.querySelectorAll('.cell')].every(cell => cell.scrollWidth <= cell.clientWidth)")
	b.sees("#lanes", "lane-0", "term 7", "95%", "64 queued")
	b.sees("#forerunners", "forerunner-0", "5,000", "12 skipped, 3 late")
	b.sees("#waiting", "credit from a lane", "1,200", "300 have waited")
	b.sees("#moves", "group 9", "copying from group 6")
	b.sees("#rebuilds", "host-321-0", "42%", "copying from a peer")
	b.until("document.querySelector('.cell.down').click() ?? true")
	b.sees("#lookup", "Group 321", "rebuilding")
}
