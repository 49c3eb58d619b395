# Bug 451: five slips that commands met badly

**Fixed.** A tester of settings found these.

| How it showed | Cause | Fix | Test that fails without it |
|---|---|---|---|
| `weft dev --dir` on the folder of `weft init` overwrote its addresses, and ran a second network with its keys | It resumed any file | It refuses one with other machines' addresses, or with machines' tokens beside it | `TestARealNetworksFileIsLeftAsItIs` |
| With `weft up --dir` in the cluster file's folder, `weft node add` wrote no machine's files | Any launcher was taken for `weft dev` | A launcher says whether it runs all nodes | `TestOneMachinesLauncherIsNoDevNetworks` |
| `weft node replace A B`, with a B that had long been listed, said "Added B", and only removed A | It looks like a repeated command | It is refused if no node has ever been changed. Otherwise it says that B was listed already | `TestAListedNodeIsNoHeir` |
| With a file whose sequencers had all been replaced, status said that none leads | Tools went by the file alone | Until a tool has heard a leader, it asks the other nodes for a newer list | `TestAnOperatorsFileNeedsNoSequencerThatIsLeft` |
| A second process of a gateway was ready, but its calls to busy contracts took 4 s | The lane reports to the listed address | A gateway calls that address every 5 s, and is not ready if another process answers | `TestAGatewayThatRunsTwiceIsNotReadyTwice` |

A gateway is ready a few round trips later than before.

## A listed heir, once the nodes have been changed
The list alone can't tell that from a repeated command. So `replace` now leaves an empty file `.replacing-…` beside the cluster file before it adds the heir, and deletes it at the end. It takes a listed heir only with that file.
`TestAListedNodeIsNoHeirAfterAnotherChange` fails without the fix, and `TestAReplacementThatWasInterruptedMayBeRepeated` has the other side.

**Cost.** A replacement that was begun in another folder, or with `weft node add`, must be ended with `weft node remove`, as the refusal says.
