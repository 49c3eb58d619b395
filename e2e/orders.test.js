// Orders that expire and are replaced, as viem and ethers send them. orders_test.go starts the network and runs this file.
import assert from 'node:assert/strict'
import { after, before, describe, it } from 'node:test'
import { setTimeout as sleep } from 'node:timers/promises'
import { JsonRpcProvider, Wallet } from 'ethers'
import { createPublicClient, http, keccak256, toHex } from 'viem'
import { generatePrivateKey, privateKeyToAccount } from 'viem/accounts'
import { foundry as chain } from 'viem/chains'
import { failure, rpc, run } from './tools/tools.js'

const { WEFT: weft, WEFT_DIR: dir, WEFT_EXPIRED: expired } = process.env
const urls = process.env.WEFT_RPCS.split(',')
const [first, second] = urls.map((url) => createPublicClient({ chain, transport: http(url, { retryCount: 0, timeout: 60_000 }) }))
const timeout = 90_000
const pausedGroup = 1

async function accountIn(group) {
  for (;;) {
    const account = privateKeyToAccount(generatePrivateKey())
    if ((await rpc(urls[0], 'weft_groupOf', account.address)) === group) return account
  }
}

const sign = (account, to, nonce, price = 1n) => account.signTransaction({ to, nonce, gas: 100_000n, chainId: chain.id, maxFeePerGas: price, maxPriorityFeePerGas: price })
const sendSync = (client, raw, conditions = null) => client.request({ method: 'eth_sendRawTransactionSync', params: [raw, null, conditions] })
const receiptOf = (raw) => rpc(urls[0], 'eth_getTransactionReceipt', keccak256(raw))
const inSeconds = (seconds) => ({ timestampMax: toHex(Math.floor(Date.now() / 1000) + seconds) })

async function untilHeld(url, raw) {
  while (!(await rpc(url, 'eth_getTransactionByHash', keccak256(raw)))) await sleep(20)
}

describe('orders', () => {
  it('run before their deadline, and are refused after it', { timeout }, async () => {
    const maker = await accountIn(0)
    const [early, late] = [await sign(maker, maker.address, 0), await sign(maker, maker.address, 1)]
    const hash = await first.request({ method: 'eth_sendRawTransactionConditional', params: [early, inSeconds(3600)] })
    assert.equal((await first.getTransactionReceipt({ hash })).status, 'success')

    const error = await failure(first.request({ method: 'eth_sendRawTransactionConditional', params: [late, { blockNumberMax: '0x1' }] }))
    assert.equal(error.name, 'TransactionRejectedRpcError')
    assert.match(error.details, /^deadline passed.*\(final for this deadline\)$/)
    assert.match((await failure(sendSync(first, late, { timestampMin: '0x1' }))).details, /"timestampMin" is not supported/)
    assert.equal(await first.getTransactionCount({ address: maker.address }), 1)
  })

  it('that were saved too late to run have a failed receipt, and a trace that says why', { timeout }, async () => {
    const receipt = await first.waitForTransactionReceipt({ hash: expired, pollingInterval: 100, checkReplacement: false })
    assert.deepEqual([receipt.status, receipt.expired, receipt.gasUsed], ['reverted', true, 21_000n])
    assert.equal(await first.getTransactionCount({ address: receipt.from }), 1)
    assert.equal((await first.request({ method: 'weft_status', params: [expired] })).status, 'expired')
    assert.equal((await rpc(urls[1], 'debug_traceTransaction', expired, { tracer: 'callTracer' })).error, 'deadline passed')
  })

  it('are underpriced, as ethers sees it, unless they pay a tenth more', { timeout }, async (t) => {
    const provider = new JsonRpcProvider(urls[0])
    t.after(() => provider.destroy())
    const maker = Wallet.createRandom(provider)
    const order = (nonce, gasPrice) => ({ to: maker.address, nonce, gasPrice, gasLimit: 21_000, chainId: chain.id, type: 0 })
    const raw = await maker.signTransaction(order(1, 100))
    const waiting = sendSync(first, raw)
    await untilHeld(urls[0], raw)
    assert.equal((await failure(maker.sendTransaction(order(1, 105)))).code, 'REPLACEMENT_UNDERPRICED')
    await maker.sendTransaction(order(0, 100))
    assert.equal((await waiting).status, '0x1')
  })

  it('show among the hot keys of their sender', { timeout }, async () => {
    for (let keys = []; keys[0]?.kind !== 'nonce'; ) {
      const maker = await accountIn(0)
      await sendSync(first, await sign(maker, maker.address, 0))
      await sleep(300)
      ;({ keys } = await second.request({ method: 'weft_hotKeys', params: [maker.address] }))
    }
  })

  describe('for a group that is paused', () => {
    let venue, winner, stale, replacement, replaced
    before(async () => {
      venue = (await accountIn(pausedGroup)).address
      await run(weft, ['dev', 'pause', `group:${pausedGroup}`, '--dir', dir])
    })
    after(() => run(weft, ['dev', 'resume', `group:${pausedGroup}`, '--dir', dir]))

    it('end at their deadline', { timeout }, async () => {
      stale = await sign(await accountIn(0), venue, 0)
      assert.match((await failure(sendSync(first, stale, inSeconds(1)))).details, /^deadline passed/)
    })

    it('are replaced through another gateway', { timeout }, async () => {
      const maker = await accountIn(0)
      ;[replaced, replacement] = [await sign(maker, venue, 0, 10n), await sign(maker, venue, 0, 11n)]
      const refusal = failure(sendSync(first, replaced))
      await untilHeld(urls[0], replaced)
      while ((await second.request({ method: 'weft_status', params: [keccak256(replaced)] })).waits[0].group !== pausedGroup) await sleep(50)
      winner = sendSync(second, replacement)
      assert.match((await refusal).details, new RegExp(`^replaced: transaction ${keccak256(replacement)} .*\\(not final\\)$`))
    })

    it('do not run when it returns, but for the replacement', { timeout }, async () => {
      await run(weft, ['dev', 'resume', `group:${pausedGroup}`, '--dir', dir])
      assert.equal((await winner).status, '0x1')
      assert.deepEqual([await receiptOf(stale), await receiptOf(replaced)], [null, null])
      assert.match((await failure(sendSync(first, replaced))).details, /^nonce too low.*\(final\)$/)
    })
  })
})
