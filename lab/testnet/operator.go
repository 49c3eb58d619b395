package testnet

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"time"
)

// TryWeft runs a command of the operator's, and returns all that it printed.
func (n *Net) TryWeft(args ...string) (string, error) {
	n.T.Helper()
	program := n.Binary()
	ctx, cancel := context.WithTimeout(n.T.Context(), Patience)
	defer cancel()
	output, err := exec.CommandContext(ctx, program, args...).CombinedOutput()
	n.T.Logf("weft %s (error: %v):\n%s", args[0], err, bytes.TrimSpace(output))
	return string(output), err
}

// Weft is TryWeft for a command that must succeed.
func (n *Net) Weft(args ...string) string {
	n.T.Helper()
	output, err := n.TryWeft(args...)
	n.Must(err)
	return output
}

// Refuses demands that a command fails, and says some words.
func (n *Net) Refuses(words string, args ...string) {
	n.T.Helper()
	if output, err := n.TryWeft(args...); err == nil || !strings.Contains(output, words) {
		n.T.Fatalf("weft %v should have failed with %q, and got %v", args, words, err)
	}
}

// TryOperate runs a command with the flag that names this network, and returns its standard output. An error has the rest.
func (n *Net) TryOperate(args ...string) (string, error) {
	program, where := n.Binary(), []string{"--dir", n.Dir}
	if n.machines != nil {
		where = []string{"--cluster", n.ClusterFile}
	}
	ctx, cancel := context.WithTimeout(n.T.Context(), Patience)
	defer cancel()
	var rest bytes.Buffer
	command := exec.CommandContext(ctx, program, slices.Concat(args, where)...)
	command.Stderr = &rest
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("weft %v: %w\n%s%s", args, err, output, rest.Bytes())
	}
	return strings.TrimSpace(string(output)), err
}

// Operate is TryOperate for a command that must succeed.
func (n *Net) Operate(args ...string) string {
	n.T.Helper()
	output, err := n.TryOperate(args...)
	n.Must(err)
	return output
}

// OperateUntil kills a command once it has printed some words, and returns all that it has printed.
func (n *Net) OperateUntil(words string, args ...string) (said string) {
	n.T.Helper()
	program := n.Binary()
	ctx, cancel := context.WithTimeout(n.T.Context(), Patience)
	command := exec.CommandContext(ctx, program, append(args, "--cluster", n.ClusterFile)...)
	defer func() { cancel(); _ = command.Wait() }()
	output, err := command.StdoutPipe()
	n.Must(err)
	n.Must(command.Start())
	for lines := bufio.NewScanner(output); !strings.Contains(said, words); said += lines.Text() + "\n" {
		if !lines.Scan() {
			n.T.Fatalf("weft %v ended without saying %q:\n%s", args, words, said)
		}
	}
	return said
}

// Page returns a page of a node's ops port, or why there is none.
func Page(ops, path string, within time.Duration) (text string, ok bool) {
	reply, err := (&http.Client{Timeout: within, Transport: &http.Transport{DisableKeepAlives: true}}).Get("http://" + ops + path)
	if err != nil {
		return err.Error(), false
	}
	defer reply.Body.Close()
	body, _ := io.ReadAll(reply.Body)
	return string(body), reply.StatusCode == http.StatusOK
}

// WhyNotReady returns why /readyz fails at an address, or nothing if it succeeds.
func WhyNotReady(ops string) string {
	if text, ok := Page(ops, "/readyz", 2*time.Second); !ok {
		return strings.TrimSpace(text)
	}
	return ""
}

// NotReady returns why a node's /readyz fails, or nothing if it is ready.
func (n *Net) NotReady(name string) string { return WhyNotReady(n.Process(name).Ops) }

// Ready reports whether a node becomes ready in time. It returns at once then, as a script would go on.
func (n *Net) Ready(name string, within time.Duration) bool {
	ops := n.Process(name).Ops
	return poll(within, 10*time.Millisecond, func() bool { return WhyNotReady(ops) == "" })
}

// MustBeReady ends the test unless a node becomes ready in time. AwaitReady would pass over a node that has stopped.
func (n *Net) MustBeReady(name string, within time.Duration) {
	n.T.Helper()
	if !n.Ready(name, within) {
		n.T.Fatalf("after %v, %s says: %s", within, name, n.NotReady(name))
	}
}

// Metrics returns those of a node's metrics that are not zero and have one of the words, or why there are none to be had.
func (n *Net) Metrics(name string, words ...string) string {
	text, ok := Page(n.Process(name).Ops, "/metrics", 3*time.Second)
	if !ok {
		return text
	}
	var lines []string
	for line := range strings.Lines(text) {
		if line[0] != '#' && !strings.HasSuffix(line, " 0\n") && slices.ContainsFunc(words, func(w string) bool { return strings.Contains(line, w) }) {
			lines = append(lines, strings.TrimSpace(line))
		}
	}
	return strings.Join(lines, "; ")
}

// Metric returns the value of one metric, with its labels if it has any. It is 0 if the node does not give it.
func (n *Net) Metric(name, metric string) float64 {
	text, _ := Page(n.Process(name).Ops, "/metrics", 15*time.Second)
	return MetricIn(text, metric)
}

// MetricIn is Metric for a page of metrics.
func MetricIn(page, metric string) float64 {
	return numberAfter(page, "\n"+metric+" ")
}

func numberAfter(text, label string) float64 {
	_, rest, _ := strings.Cut(text, label)
	var word string
	_, _ = fmt.Sscan(rest, &word)
	value, _ := strconv.ParseFloat(word, 64)
	return value
}

// ResidentMiB returns a process's memory, or 0 if it is gone.
func ResidentMiB(pid int) int { return statusMiB(pid, "VmRSS:") }

// PeakMiB returns the most memory that a process has had, or 0 if it is gone.
func PeakMiB(pid int) int { return statusMiB(pid, "VmHWM:") }

func statusMiB(pid int, label string) int {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	return int(numberAfter(string(status), label)) >> 10
}

// CPU returns a process's user and system time.
func CPU(pid int) (sum time.Duration) {
	stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	if fields := strings.Fields(string(stat[bytes.LastIndexByte(stat, ')')+1:])); len(fields) > 12 {
		for _, field := range fields[11:13] {
			ticks, _ := strconv.Atoi(field)
			sum += time.Duration(ticks) * 10 * time.Millisecond
		}
	}
	return sum
}
