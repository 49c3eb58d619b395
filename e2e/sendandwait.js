// Times viem's and ethers' default way to send a transaction and wait for its receipt.
// Usage: node sendandwait.js [URL [sends]], against weft dev or anvil.
import { setTimeout as sleep } from 'node:timers/promises'
import { JsonRpcProvider, Wallet } from 'ethers'
import { createWalletClient, http, publicActions } from 'viem'
import { generatePrivateKey, mnemonicToAccount, privateKeyToAccount } from 'viem/accounts'
import { foundry as chain } from 'viem/chains'

const [url = 'http://127.0.0.1:8545', sends = 100] = process.argv.slice(2)
const viemClient = (account, options) => createWalletClient({ account, chain, transport: http(url, options) }).extend(publicActions)
const funder = viemClient(mnemonicToAccount(`${'test '.repeat(11)}junk`, { addressIndex: 4 }))
const transfer = { to: '0x00000000000000000000000000000000000000fe', value: 1n }

const clients = {
  viem(key, called) {
    const client = viemClient(privateKeyToAccount(key), { onFetchRequest: (_, { body }) => void called(JSON.parse(body).method) })
    return { pause: 0, send: async () => client.waitForTransactionReceipt({ hash: await client.sendTransaction(transfer) }) }
  },
  // ethers keeps each answer for 250 ms, a nonce too. So on any chain its sends have to be that far apart.
  ethers(key, called) {
    const provider = new JsonRpcProvider(url)
    provider.on('debug', ({ action, payload }) => action === 'sendRpcPayload' && called([payload].flat().map((call) => call.method).join('+')))
    const wallet = new Wallet(key, provider)
    return { pause: 260, send: async () => (await wallet.sendTransaction(transfer)).wait() }
  },
}

for (const [name, connect] of Object.entries(clients)) {
  const key = generatePrivateKey()
  await funder.waitForTransactionReceipt({ hash: await funder.sendTransaction({ to: privateKeyToAccount(key).address, value: 10n ** 18n }) })
  let requests
  const { send, pause } = connect(key, (method) => requests.push(method))
  const waits = []
  for (let i = 0; i < sends; i++) {
    if (pause) await sleep(pause + 100 * Math.random()) // at any moment of a block
    requests = []
    const start = performance.now()
    await send()
    waits.push(performance.now() - start)
  }
  waits.sort((a, b) => a - b)
  const percentile = (p) => waits[Math.floor((waits.length * p) / 100)].toFixed(1)
  console.log(`${name}: p50 ${percentile(50)} ms, p90 ${percentile(90)} ms; the last took ${requests.join(', ')}`)
}
process.exit()
