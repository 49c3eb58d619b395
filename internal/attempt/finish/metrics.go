package finish

// Metrics are the counts that both gateways and lanes export.
var Metrics = []struct {
	Name, Help string
	Of         func(*Counts) uint64
}{
	{"repairs", "Ordered entries that were run again because an input was not as predicted.", func(c *Counts) uint64 { return c.Repairs }},
	{"settled_inputs", "Ordered entries that took an input from another node's settlement.", func(c *Counts) uint64 { return c.Looked }},
	{"untold_inputs", "Inputs that the leader could not tell, so that their writers were borrowed.", func(c *Counts) uint64 { return c.Untold }},
	{"borrowed", "Other nodes' entries that were taken from a relay, for their outputs or to finish them.", func(c *Counts) uint64 { return c.Borrowed }},
	{"borrowed_runs", "Borrowed entries that had to be run.", func(c *Counts) uint64 { return c.BorrowedRuns }},
	{"foretold_inputs", "Ordered entries that took inputs from two forerunners.", func(c *Counts) uint64 { return c.Foretold }},
	{"agreed_by_forerunner", "Outcomes that a forerunner's run has matched.", func(c *Counts) uint64 { return c.Agreement.Foreruns }},
	{"second_runs", "Second runs that other nodes were asked for, in want of a forerunner's.", func(c *Counts) uint64 { return c.Agreement.Reruns }},
	{"hedged_second_runs", "Second runs that were overdue, so that another node was asked too.", func(c *Counts) uint64 { return c.Agreement.Hedges }},
	{"differing_runs", "Runs, of any node, that differed from the outcome which two others agreed on.", func(c *Counts) uint64 { return c.Agreement.Differences }},
	{"stored_outcomes", "Outcomes that were taken from a stored result alone, because relays had pruned the entry or a writer.", func(c *Counts) uint64 { return c.Stored }},
	{"host_outcomes", "Ordered entries whose outcome a host was asked for.", func(c *Counts) uint64 { return c.FromHosts }},
	{"host_outcomes_heavy", "Hosts were asked because the entry is heavy.", func(c *Counts) uint64 { return c.ToHosts.Heavy }},
	{"host_outcomes_no_code", "Hosts were asked because the entry's code was not to be had.", func(c *Counts) uint64 { return c.ToHosts.NoCode }},
	{"host_outcomes_no_input", "Hosts were asked because relays had pruned one of the entry's writers.", func(c *Counts) uint64 { return c.ToHosts.NoInput }},
	{"host_outcomes_followed", "Hosts were asked because another node had finished the entry.", func(c *Counts) uint64 { return c.ToHosts.Followed }},
}
