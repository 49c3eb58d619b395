package launch

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/subtle"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/wait"
)

// An Action is something to do to nodes. It has taken effect when Do returns.
type Action string

const (
	Status  Action = "status"  // nothing
	Kill    Action = "kill"    // SIGKILL
	Pause   Action = "pause"   // SIGSTOP
	Resume  Action = "resume"  // SIGCONT
	Wipe    Action = "wipe"    // Kill, and delete the node's folder
	Start   Action = "start"   // unless it is running
	Restart Action = "restart" // SIGTERM, and Start once it has ended; one node after another
)

// reserve acts on no node: see Control.Reserve.
const reserve Action = "reserve"

// Leader is the target that matches the sequencer which leads at the time.
const Leader = "leader"

// contactFile tells those who may read it how to reach the launcher.
const contactFile = "launcher.json"

type contact struct{ URL, Token, ClusterFile, Machine string }

func (l *Launcher) serveControl() (contact, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return contact{}, err
	}
	c := contact{URL: "http://" + listener.Addr().String(), Token: rand.Text(), ClusterFile: l.config.ClusterFile, Machine: l.config.Machine}
	l.control = &http.Server{ReadHeaderTimeout: 10 * time.Second, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if subtle.ConstantTimeCompare([]byte(r.FormValue("token")), []byte(c.Token)) != 1 {
			http.Error(w, "wrong token", http.StatusForbidden)
		} else if reply, err := l.answer(Action(r.FormValue("action")), r.FormValue("target")); err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
		} else {
			_ = json.NewEncoder(w).Encode(reply) // the caller has gone
		}
	})}
	go l.control.Serve(listener)
	return c, nil
}

// publish writes the contactFile. A machine's nodes must run even on a disk that is full or broken, so there it only keeps trying.
func (l *Launcher) publish(c contact) error {
	data, _ := json.Marshal(c)
	err := l.writeContact(data)
	if err == nil || l.config.Machine == "" {
		return err
	}
	slog.Warn(`the nodes run, but the subcommands of "weft up" can't reach them until this file can be written`, "error", err)
	go func() {
		for isDone := false; !isDone; {
			time.Sleep(time.Second)
			l.mu.Lock()
			isDone = l.stopped || l.writeContact(data) == nil
			l.mu.Unlock()
		}
	}()
	return nil
}

// writeContact writes in place, and fills up with spaces. So the file never gives up its block, which another program could take.
func (l *Launcher) writeContact(data []byte) error {
	file, err := os.OpenFile(filepath.Join(l.config.Dir, contactFile), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	info, err := file.Stat()
	if err == nil {
		_, err = fmt.Fprintf(file, "%s%s", data, strings.Repeat(" ", max(0, int(info.Size())-len(data))))
	}
	return errors.Join(err, file.Close())
}

func (l *Launcher) answer(action Action, target string) (any, error) {
	if action != reserve {
		return l.do(action, target)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.ports.Next()
}

// A Control acts on a launcher's nodes, from any process.
type Control struct {
	ClusterFile string

	dir     string
	contact contact
}

// Attach finds the launcher that owns a folder.
func Attach(dir string) (*Control, error) {
	c := &Control{dir: dir}
	data, err := os.ReadFile(filepath.Join(dir, contactFile))
	if err == nil && len(bytes.TrimSpace(data)) == 0 {
		err = fmt.Errorf("%s names no launcher: %w", contactFile, fs.ErrNotExist)
	} else if err == nil {
		err = json.Unmarshal(data, &c.contact)
	}
	if err != nil {
		return nil, c.notRunning(err)
	}
	c.ClusterFile = c.contact.ClusterFile
	return c, nil
}

// RunsAll reports whether the launcher runs the whole network, and not one machine's part.
func (c *Control) RunsAll() bool { return c.contact.Machine == "" }

func (c *Control) notRunning(cause error) error {
	return fmt.Errorf("no network is running in %s (%w)", c.dir, cause)
}

// Do applies an action to a target: a node's name, group:N, role:ROLE, Leader, All,
// or several with commas between. It returns the target's nodes as they are afterwards.
func (c *Control) Do(ctx context.Context, action Action, target string) ([]Process, error) {
	if target == Leader {
		var err error
		if target, err = c.Leader(ctx); err != nil {
			return nil, err
		}
	}
	return ask[[]Process](ctx, c, action, target)
}

// Reserve returns a loopback address for a new node. The launcher keeps other networks from it, since it outlives its callers.
func (c *Control) Reserve(ctx context.Context) (string, error) {
	return ask[string](ctx, c, reserve, "")
}

func ask[Reply any](ctx context.Context, c *Control, action Action, target string) (reply Reply, err error) {
	form := url.Values{"token": {c.contact.Token}, "action": {string(action)}, "target": {target}}
	status, body, err := fetch(ctx, http.MethodPost, c.contact.URL+"?"+form.Encode())
	if err != nil {
		return reply, c.notRunning(errors.Unwrap(err)) // the wrapper would show the token
	}
	if status != http.StatusOK {
		return reply, errors.New(body)
	}
	err = json.Unmarshal([]byte(body), &reply)
	return reply, err
}

// Leader returns the name of the leading sequencer, waiting a while for an election.
func (c *Control) Leader(ctx context.Context) (string, error) {
	n, err := node.Dial(c.ClusterFile)
	if err != nil {
		return "", err
	}
	defer n.Close()
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	sequencers := n.WithRole(cluster.Sequencer)
	leaders := make(chan string, len(sequencers))
	for _, m := range sequencers {
		peers.Go(ctx, []*peers.Member{m}, protocol.Latest, &protocol.None{}, time.Second, func(_ *protocol.Head, err error) {
			if err == nil {
				leaders <- m.Name
			}
		})
	}
	select {
	case name := <-leaders:
		return name, nil
	case <-ctx.Done():
		return "", fmt.Errorf("no sequencer leads: %w", ctx.Err())
	}
}

// WaitReady waits until each of a target's running nodes has said that it is
// ready. It fails if one of them crashes.
func (c *Control) WaitReady(ctx context.Context, target string) error {
	ready := map[string]bool{}
	for pause := 20 * time.Millisecond; ; pause = min(pause+pause/4, 500*time.Millisecond) {
		processes, err := c.Do(ctx, Status, target)
		if err != nil {
			return err
		}
		waiting := ""
		for _, p := range processes {
			if p.State == Crashed {
				return fmt.Errorf("%s has crashed (%s); %s ends:\n%s", p.Name, p.Exit, p.Log, p.LogTail(15))
			}
			if p.State == Running && !ready[p.Name] && waiting == "" {
				waiting = notReady(ctx, p)
				ready[p.Name] = waiting == ""
			}
		}
		if waiting == "" {
			return nil
		}
		if deadline, ok := ctx.Deadline(); ok && time.Until(deadline) < 2*pause {
			return fmt.Errorf("%s: %w", waiting, context.DeadlineExceeded)
		}
		if !wait.For(ctx, pause) {
			return fmt.Errorf("%s: %w", waiting, ctx.Err())
		}
	}
}

func notReady(ctx context.Context, p Process) string {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	status, why, err := fetch(ctx, http.MethodGet, "http://"+p.Ops+"/readyz")
	if err != nil {
		why = err.Error()
	} else if status == http.StatusOK {
		return ""
	}
	return fmt.Sprintf("%s is not ready (%s)", p.Name, why)
}

// client uses no proxy, and keeps no connection to any of a thousand nodes.
var client = &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}

func fetch(ctx context.Context, method, url string) (status int, body string, err error) {
	request, err := http.NewRequestWithContext(ctx, method, url, nil)
	if err != nil {
		return 0, "", err
	}
	response, err := client.Do(request)
	if err != nil {
		return 0, "", err
	}
	defer response.Body.Close()
	data, _ := io.ReadAll(response.Body) // a cut body fails to parse
	return response.StatusCode, strings.TrimSpace(string(data)), nil
}
