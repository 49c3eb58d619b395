# Bug 538: API keys were taken over plain HTTP from anywhere

**Fixed.** A review of the default settings found it.

## How it showed
The manual said that keys must not cross a network in the clear, but `weft init` asked for neither TLS nor a proxy, and the manual's own examples sent a key to `http://a2.example`. All worked, so nobody would notice.

## Fix
A gateway without TLS refuses a key with status 403, unless the connection comes from loopback or from a trusted proxy. The error names both cures. The check is where a request's client is identified, so it covers the URL, the bearer token, WebSockets and the console.

| Question | Answer |
|---|---|
| The key has crossed the network already. Why refuse it? | So that nobody sets a client up that way. The error advises a new key |
| Why not revoke it? | One slip would stop a team's every server |
| Why not serve the request without its key? | It would be charged to `anonymous`, and fail later for another reason |
| Does `X-Forwarded-Proto` count? | No. Any client can send it, and not every proxy does. A trusted proxy must refuse plain HTTP itself |
| A network with no team? | It ignores keys, as before. A bearer token there is meant for something else |
| Should `weft init` demand TLS? | No: a network for wallets or a benchmark needs no key. It says that keys will be refused |

`scripts/cluster.sh` and `weft bench` use no key unless they are given one. `scripts/promises.sh` does, so on separate machines it needs `--trusted-proxy` for the clients' machines, and stops at once without that.

## Tests
`TestAKeyInTheClearIsRefused` has each way to pass a key, from each kind of address, and `TestAKeyFromAnotherMachineNeedsTLS` a whole gateway with and without TLS. Real processes, in a network namespace with an address that is not loopback, refused a key in plain HTTP, and took it with `--tls-cert` and with `--trusted-proxy`.
