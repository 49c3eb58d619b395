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
	{"host_outcomes", "Ordered entries whose outcome a host was asked for.", func(c *Counts) uint64 { return c.FromHosts }},
	{"host_outcomes_heavy", "Hosts were asked because the entry is heavy.", func(c *Counts) uint64 { return c.ToHosts.Heavy }},
	{"host_outcomes_no_code", "Hosts were asked because the entry's code was only just created.", func(c *Counts) uint64 { return c.ToHosts.NoCode }},
	{"host_outcomes_no_input", "Hosts were asked because no relay gave one of the entry's writers.", func(c *Counts) uint64 { return c.ToHosts.NoInput }},
	{"host_outcomes_followed", "Hosts were asked because another node had finished the entry.", func(c *Counts) uint64 { return c.ToHosts.Followed }},
}
