# A bundler on its defaults

A team that tried Weft found that Alto, an ERC-4337 bundler, failed in `debug_traceCall` unless its safe mode was off. A public bundler needs that mode: it turns away operations whose validation could change before they are bundled.
The EntryPoint, Permit2, CreateX and Safe's factory were missing too.

## Which tracer

We expected that go-ethereum's `erc7562Tracer` would do. But every published version of Alto that we read sends a tracer of its own, in JavaScript. So there are both.

`erc7562Tracer` is bounded like `callTracer`, and also by the slots and hashed bytes that it keeps: gas alone would pay for over 200 MB of those. It crashes on an opcode without operands, which it is no longer shown.

A script is a stranger's program, and goja, which go-ethereum uses, has no bound on memory. Its interrupt does not stop a built-in function, such as a regular expression that backtracks.

| Option | Verdict |
|---|---|
| Run scripts in the gateway, with a time-out | `new Uint8Array(1e11)` ends the gateway for everybody |
| The same, behind a setting or only for teams | Not a bundler "on its defaults", and teams are not trusted either |
| Recognise Alto's script, and answer with a tracer in Go | A rule for one version of one client |
| **A process for each run,** bounded by the kernel | Built. It is the gateway's own program, with one core, 256 MiB and 5 s, and asks its parent for the state through a pipe |

The process takes the place of the run on a core of the slow class, so its time is shared and charged like any trace's. On three shared cores of a busy machine, `debug_traceCall` took, in three tries each:

| Opcodes | `callTracer` | `erc7562Tracer` | A script that looks at each step |
|---|---|---|---|
| About 20 | 3.5 to 4.0 ms | 3.5 to 4.2 | 40 to 42 |
| About 40,000 | 19 to 22 | 27 to 44 | 173 to 180 |

So starting the process costs about 37 ms, of which over half is the program's packages initialising. A client has half a slow core, so **one bundler gets at most about a dozen validations a second from each gateway.**
Processes that are kept for the next run would remove most of that, but a script could then leave something behind for another client's. That was not built, since a busy bundler can use several gateways, or the native tracer.
The program grew from 74 to 82 MB during this work, and goja adds 1 ms and 0.3 MB to the start of every node.

## Alto's versions

With scripts, Alto 0.0.20 still failed: "Encoded error signature 0x99410554 not found". We suspected our trace. But it fails in the same way against `geth --dev` of 1.17.10, because it decodes its own contract's revert with the wrong ABI. 0.0.19 has the same code.
0.0.18 works. In `e2e` it bundles two operations of an account that delegates by EIP-7702 with its first, and turns away an account that reads `TIMESTAMP` while it validates.
It estimates no operation whose price is zero, which is Weft's, so the wallet must name one.

## The well-known contracts

| Option | Verdict |
|---|---|
| Put them in the genesis | Other projects' bytecode would be in this repository, some under the GPL. Their immutables hold the chain's ID. And no existing network would get them |
| **`weft well-known` sends their usual deployments** | Built. It takes the bytecode from its makers' packages with `npm pack`, and refuses any that would not land at the usual address |

Compiling the source of Permit2 that Uniswap's v4 package has gave another address, and so did the build in its router's package. Its UniswapX package has the right bytes.
CreateX has no package, so the user gives its signed transaction as a file. Safe signs its factory's deployment for each chain ID. A chain that Safe does not know needs its signature, or an account in the genesis.

## Review

**A script could look at the gateway's files.** goja reads whatever file a comment `//# sourceMappingURL=` names, and go-ethereum does not turn that off. Its error told whether the file exists, and its first character.
The tracer's process may now open no file, and the kernel refuses before it looks at the name. `TestAScriptLearnsNothingOfAFile` failed before that. The process inherits no environment and only its two pipes.
It still runs as the gateway's user, and each slow core's process may take 256 MiB that the gateway's own budgets do not count.
