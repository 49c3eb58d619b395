# The layout of the tree

**Problem.** Fifty packages lay side by side, with the test tools among them, and the layering test needed a table of them all.
The fault hook was in every binary, behind an environment variable.

**Folders are layers.** `model` and `platform`, then `evm`, the roles, `ops` and `lab`. The test names only the folders that are not roles,
so a new role or package needs no change to it. `model` and `platform` are one layer: the protocol's methods are defined with `platform/rpc`,
which in turn checks a caller's role. Parting them would have needed a third package for one type.

**The fault hook.** A build tag would have kept it out too, but tagged files escape `go vet` and the editor, and `weft chaos` would have had to
compile a second binary before it could run. Instead `weft-lab` links the same roles and has a `run` command of its own. The risk is a fault test
that is given the normal binary, injects nothing and passes. So chaos fails if no node has called its switchboard.

**Small packages.** `cores`, `ports`, `scrape` and `record` were merged into their neighbours. `certs`, `database` and `placement` also have
one file, and stay: each is a subject of its own, with users in several layers. `health` moved down to `platform`, since two roles use it.

**Renames** were made one word at a time: watermark for mark, hedged request for race, suspected for silent, ambiguous for doubt, flush interval
for pace. "Suspect" had meant a node that is merely asked last, which is now "demoted".

**Three packages passed 25 files again,** `model/entry` with 28, `history` with 27 and `lane/serial` with 26. Six small files joined others of the same subject, which makes the packages no smaller.
The next split is `history`'s `Library` and `Runner`, which the backup's tools use too. It is no pure move, since the rest of `history` uses their private parts.
