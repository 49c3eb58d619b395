# Bugs 331 and 332: operators' files were misread in silence

## How they showed
`{"limits": {"requireKey": true}}` after the cluster file's last brace was ignored, and left a gateway open. So was the first of two equal names, and one of two spellings of an account.
A byte order mark, and go-ethereum's forms of an allocation, were refused with messages that named no line. `s3:/bucket` made a folder of that name. `M1` and `m1` were two machines, and so could hold two replicas.

## Options
| | |
|---|---|
| `encoding/json`, with a second pass for what it ignores | That is a parser of our own around the library's. It would still miss names that differ only in case |
| go-ethereum's `GenesisAlloc` | It demands a balance, which our files leave out, and takes an account twice |
| **The next version of Go's JSON package,** as a module | It refuses trailing text and repeated names, also when they are equal only once decoded, and gives each error's offset and path. Taken |

Numbers and addresses are decoded by go-ethereum's own types. Files are still written by `encoding/json`, so the genesis hash and the version's seal are unchanged.
Byte order marks and UTF-16 take one call of `x/text`.

The list of machines compares names without case or a final dot, and addresses by value. It refuses a zone in two spellings, a word that is given twice, and commas between words.
`--fund` refuses an account that is listed twice. It also used to replace a genesis contract's code, and now sets only the balance.

## Tests
`cluster/parse_test.go`, `deploy/machines_test.go`, `cmd/weft/init_files_test.go` and `TestBadAddressesAreRefused`.

## Review
Some 50 hand-made cluster files were loaded with the release's code and with this code. Each that the release loaded came out the same, with two exceptions: an account that is given twice, as intended, and `"nonce": null`, which is now taken again.
Of 48 generated variants of a cluster file and 23 of a list of machines, none was misread. A list whose lines end in a lone carriage return is refused without naming that cause.
