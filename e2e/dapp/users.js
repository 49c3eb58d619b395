// Users arrive one after another, each with a new, empty wallet and no API key. Any error ends the program.
// They stop coming once the file that the first argument names exists.
import { appendFileSync, existsSync } from 'node:fs'
import { setTimeout } from 'node:timers/promises'
import { createWalletClient, http, parseEventLogs } from 'viem'
import { generatePrivateKey, privateKeyToAccount } from 'viem/accounts'
import { chain, describe, guestbook } from './guestbook.js'

const newWallet = () =>
  createWalletClient({ chain, account: privateKeyToAccount(generatePrivateKey()), transport: http(undefined, { retryCount: 0, timeout: 100_000 }) })

while (!existsSync(process.argv[2])) {
  const wallet = newWallet()
  // The sponsor pays for the first transaction, and the team "anonymous" for the second.
  const { logs } = await wallet.writeContractSync({ ...guestbook, functionName: 'sign', args: ['Hello'], timeout: 60_000 })
  await newWallet().sendTransactionSync({ to: wallet.account.address, timeout: 60_000 })
  appendFileSync(process.env.INDEXED, describe(parseEventLogs({ abi: guestbook.abi, logs })[0]))
  await setTimeout(200)
}
appendFileSync(process.env.INDEXED, 'done\n')
await setTimeout(600_000) // the test takes an exit for a failure, and ends the program itself
