// Package process fits a whole process to the role that it runs: its share of the cores, its collector and its pages.
// It also says what the machine is like: how crowded it is, and whether its clock is synchronised.
//
// Only speed and memory depend on Tune. Tests that run many nodes in one process never call it.
package process

import (
	"context"

	"weft.dev/weft/internal/model/cluster"
)

// Tune is called once, as the process starts. What it begins ends with the context.
func Tune(ctx context.Context, self cluster.Node, file *cluster.File) {
	growDescriptorTable()
	shareCores(ctx, self, file)
	if self.Role == cluster.History { // no transaction waits for it
		yieldCores()
	}
	PaceCollector(self.Role)
	go shrinkWhenQuiet(ctx)
}
