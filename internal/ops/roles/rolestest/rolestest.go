// Package rolestest runs every role of a network inside a test's process, which is
// quicker than building the binary for devnet.
package rolestest

import (
	"testing"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/roles"
	"weft.dev/weft/internal/platform/node/nodetest"
)

// Start returns a network whose nodes are all ready.
func Start(t testing.TB, shape cluster.Shape) *nodetest.Cluster {
	t.Helper()
	c := nodetest.New(t, shape)
	envs := c.StartAll(cluster.Sequencer, roles.Run)
	envs = append(envs, c.StartAll(cluster.Relay, roles.Run)...)
	envs = append(envs, c.StartAll(cluster.Host, roles.Run)...)
	envs = append(envs, c.StartAll(cluster.Forerunner, roles.Run)...)
	envs = append(envs, c.StartAll(cluster.Lane, roles.Run)...)
	envs = append(envs, c.StartAll(cluster.Gateway, roles.Run)...)
	envs = append(envs, c.StartAll(cluster.History, roles.Run)...)
	deadline := time.Now().Add(time.Minute)
	for _, env := range envs {
		for env.NotReady() != "" {
			if time.Now().After(deadline) {
				t.Fatalf("%s is not ready: %s", env.Self.Name, env.NotReady())
			}
			time.Sleep(10 * time.Millisecond)
		}
	}
	return c
}
