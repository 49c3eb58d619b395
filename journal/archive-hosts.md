# Archive hosts

**Problem.** Ten minutes into a real network, Ponder's `readContract` and `anvil --fork-block-number` got "position is pruned". Both were tried as a new user would.

## Choices

Only the first option of each was built. The others were judged on paper.

**Where old state lives.** On a host that never prunes. The store is versioned already, so it needed no new format, and the audit between replicas checks it.
- *Answering from history's segments* would need an index of every written key, and a run of an entry for each value that is read.
- *A longer retention* keeps the past on all three replicas and on every relay.

**How a late one gets the past.** History runs the group's entries again and sends the results, a page at a time. Hosts then need no keys to the store, and
apply the pages as they do a replica's. It costs a core of a history node while it lasts. Having the host run the entries would spare that core, but needs a second way for hosts to find code.

**Old nonces.** A host knows only whether an account has sent, and relays count the rest for their retention. So anvil's first question failed even with an archive host.
History's index now has a posting for each transaction's sender, and is searched backwards. Storing senders' nonces on hosts would make every transaction write to its sender's group.

## Figures

One run each of a minute, on 4 groups, with a retention of 10 s, on a busy machine. Archive hosts were added afterwards. Sizes are summed over the groups, and divided by all
positions, those of the workload's setup too. Uniswap's setup is 2,500 large transactions, so its figures are higher than a long run's would be.

| Workload | Positions | Ordinary hosts | Archive hosts | Archive, bytes a transaction | Of those, more than an ordinary host | Built at, entries a second |
|---|---|---|---|---|---|---|
| `steady` | 120,664 | 32 MB | 83 MB | 687 | 424 | 12,000 to 17,000 |
| `uniswap-v3` | 38,499 | 66 MB | 248 MB | 6,429 | 4,704 | 4,000 to 4,900 |

Each participant keeps the whole receipt, and a transaction had 1.7 and 2.8 participants here. With more groups it has more.

## Limits

- These archive hosts were built on one core, and could not catch up with a group that ran more entries a second than the last column says. That was [bug 111](bug-111-a-replay-on-one-core.md).
- A store starts an epoch every 262,144 entries, and an old read looks in each epoch from its position until the key's next change. With a billion entries that
  can be 4,000 seeks. Nothing that large has been tried.
- An old read asks the ordinary hosts first, which costs a round trip for each.
