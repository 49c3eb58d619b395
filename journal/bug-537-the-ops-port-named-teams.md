# Bug 537: the ops port gave anybody the teams' names and use

**Fixed.** A review of the default settings found it.

## How it showed
The leader's `/metrics` had `weft_team_gas{team="secret-project"}`, though no client is to learn another team's name or use. The port listens on every interface, and the manual only advised a firewall.

## What the port serves
| Page | Finding |
|---|---|
| `/metrics` | Five series name teams. `weft_host_contract_bytes` names the largest contracts, which a network that requires keys shows to no stranger. All other labels are fixed words or nodes' names |
| `/readyz`, `/livez` | The console already shows those reasons to every client |
| `/debug/pprof/` | Only for loopback, unless `openProfiles` is set. From another address it gave 403 |

## Fix
Metrics whose labels are known only at a scrape go to a second registry, which is served only with the node's token. So a later metric of that kind is private too.

| Option | Why not, or why |
|---|---|
| Label teams by number | Their use still shows, and a team can tell the others by their rates. Alerts would name a number |
| A list of Prometheus's addresses | With default settings the alert on quotas would be off |
| TLS with a client's certificate | It would also hide the scrape from eavesdroppers. But it needs another port or sniffing, another certificate to revoke, and Prometheus checks one server name for a whole job |
| All of `/metrics` behind the token | Every node would seem down after the upgrade, until the targets were copied again |
| **A token for each node, derived from its key** | Chosen. No machine needs a new file or setting, and `prometheus.json` carries it as `__param_token` |

Loopback gets no exception, since a proxy on the machine would pass for it. A scrape without the token says so in a gauge, and `WeftTeamsHidden` fires on that. Whoever can read the monitoring's traffic can still read the scrape.

## Tests
`TestOnlyTheOperatorsScrapeShowsTeamsAndContracts` searches every role's pages, without a token and with another node's. `TestEveryMetricExists` now scrapes as `prometheus.json` says.
A real Prometheus, with the repository's `prometheus.yml` unchanged, had all six nodes up and both teams' series, and did not store the token as a label.

`promtool` also showed that one older test of the alerts had never passed: a comma in its expected text split the YAML. That text is now quoted.
