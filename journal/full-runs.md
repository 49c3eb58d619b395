# Full runs of CI

Every full run of `.ci/run` since tests got [cores of their own](cores-of-their-own.md), on 32 cores, whether it passed or not. [Earlier runs](chance-failures.md#full-runs-of-cirun-since) took 19 to 43 minutes.

The times are seconds, as `.ci/run` prints them. The set-up installs, checks the generated files, and builds the slow tests. Then the four other stages begin together.

| Commit | Beside it | Set-up | Lint | `go test` | Race detector | Slow tests | In all | Verdict | Failures, and their causes |
|---|---|---|---|---|---|---|---|---|---|
