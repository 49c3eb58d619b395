# Bug 64: small transactions took gigabytes on every host of a group that caught up

## How it showed
A client sent 8,000 calls that each revert with 450 KB, while their group was down. They need no witness, so they were ordered. When the group returned, all three hosts passed 1.5 GiB within seconds.

## Cause
A host bounded its backlog by the number of entries. It ran each as soon as it was ready, and kept the outcome until a second or more after it was stored.

## Fix
The graph counts the bytes that an entry and its outcome take beyond 8 KiB (`schedule/memory.go`). The number of entries bounds the rest.
- While outcomes take over 64 MiB, only the task that the store needs next is run, with what it recomputes. So the store always gets on, and frees memory.
- From half of that on, large outcomes go as soon as they are stored or, if recomputed, used. The disk answers for them.
- Ready tasks wait in two queues, in log order: 64 light ones and 8 heavy ones are under way at once (`host/engine/queue.go`). That bounds how far a burst overshoots.
- A host takes no more entries while its unstored ones take over 64 MiB.
- Hosts have a goal of 640 MiB for Go's memory. Without it the collector let one burst of garbage reach 820 MB, although 125 MB were live.

## Tests
`TestABacklogOfLargeOutcomesTakesBoundedMemory`, in `internal/host`, with reverts and with heavy events. `TestAGroupCatchesUpInBoundedMemory`, in `lab/cases/hosts`, has real processes.

## Cost
Each task passes through a heap. A host with over 512 MiB live collects more often than before. While one entry waits for an input and 64 MiB of outcomes wait behind it, later entries wait too, even unrelated ones.
Speed was not measured. In the reproducer about 160 MB were live at most.

## Review
A reviewer read the bounds for a deadlock between two groups that are both short of memory. There is none: each still runs its earliest entry, and inputs come only from earlier ones.
The bound on entries left out the keys that a move drops, which is mended with [bug 93](bug-93-pages-of-a-large-move.md).
A backlog of outcomes just under 8 KiB was tried on real processes, without a result: the sends timed out while the group was down, as gateways now hold such calls back.
