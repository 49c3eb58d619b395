// What an exchange's back end does with viem. exchange_test.go starts the network and runs this file.
import assert from 'node:assert/strict'
import { describe, it } from 'node:test'
import { setTimeout as sleep } from 'node:timers/promises'
import { createPublicClient, createWalletClient, http, pad, toHex, webSocket } from 'viem'
import { mnemonicToAccount } from 'viem/accounts'
import { foundry as chain } from 'viem/chains'
import { run } from './tools/tools.js'

const { WEFT: weft, WEFT_DIR: dir } = process.env
const urls = process.env.WEFT_RPCS.split(',')
const timeout = 90_000
const account = mnemonicToAccount('test test test test test test test test test test test junk')
const wallet = createWalletClient({ account, chain, transport: http(urls[0]) })
const send = (request) => wallet.sendTransactionSync({ gas: 200_000n, ...request })

async function until(condition) {
  while (!condition()) await sleep(10)
}

describe('the stream', () => {
  it('shows deposits that a contract makes, and goes on at another gateway', { timeout }, async (t) => {
    const addresses = Array.from({ length: 20_000 }, (_, i) => pad(toHex(0xde0000 + i), { size: 20 }))
    // It passes its value on to the address in its calldata, and emits no event.
    const { contractAddress: forwarder } = await send({ data: '0x6a5f5f5f5f345f355af100005f52600b6015f3' })
    const deposit = (i, value) => send({ to: forwarder, value, data: pad(addresses[i]) })

    let after
    const credited = []
    async function follow(url) {
      const client = createPublicClient({ chain, transport: webSocket(url.replace('http', 'ws'), { reconnect: false }) })
      t.after(async () => (await client.transport.getRpcClient().catch(() => null))?.close())
      await client.transport.subscribe({
        params: ['transactions', { after, addresses }],
        onData({ result }) {
          for (const { balances } of result.transactions) {
            for (const b of balances.filter((b) => addresses.includes(b.address))) credited.push([b.address, BigInt(b.after) - BigInt(b.before)])
          }
          after = result.through
        },
        onError() {},
      })
    }

    await follow(urls[1])
    await deposit(7, 100n)
    await send({ to: account.address })
    await until(() => credited.length === 1)
    await run(weft, ['dev', 'kill', 'gateway-1', '--dir', dir])
    await deposit(19_999, 200n)
    await follow(urls[0])
    await deposit(7, 300n)
    await until(() => credited.length >= 3)
    assert.deepEqual(credited, [[addresses[7], 100n], [addresses[19_999], 200n], [addresses[7], 300n]])
  })
})
