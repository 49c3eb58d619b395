#!/usr/bin/env node
// Gives npm's solc the two flags that forge uses, so that nothing is downloaded.
const solc = require('solc')

if (process.argv.includes('--version')) {
  console.log(`solc, the solidity compiler commandline interface\nVersion: ${solc.version()}`)
} else {
  require('node:stream/consumers').text(process.stdin).then((input) => process.stdout.write(solc.compile(input)))
}
