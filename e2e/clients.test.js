// Each scenario runs on anvil and on Weft, from the same account, and must note the same things.
// e2e_test.go starts the network and runs this file.
import assert from 'node:assert/strict'
import { spawn } from 'node:child_process'
import { once } from 'node:events'
import { rmSync } from 'node:fs'
import { after, before, describe, it } from 'node:test'
import { setTimeout as sleep } from 'node:timers/promises'
import { createWalletClient, http, keccak256, parseEther, publicActions, toHex, zeroAddress } from 'viem'
import { generatePrivateKey, mnemonicToAccount, privateKeyToAddress } from 'viem/accounts'
import { foundry as chain } from 'viem/chains'
import { ethers } from './scenarios/ethers.js'
import { cast, script } from './scenarios/foundry.js'
import { ignition } from './scenarios/ignition.js'
import { viem } from './scenarios/viem.js'
import { nodeStates, tap } from './tools/evidence.js'
import { foundry, hardhat, root, rpc, run, startAnvil } from './tools/tools.js'

const { WEFT: weft, WEFT_DIR: dir, WEFT_RPC: weftURL, WEFT_GROUPS: groups } = process.env
const scenarios = [viem, ethers, cast, script, ignition]
const timeout = 120_000
// A scenario that has taken this long on one chain leaves evidence, before any time-out ends its client.
const suspicious = 50_000
const weftChain = { name: 'Weft', url: weftURL, state: () => nodeStates(dir) }

// forge script simulates on a fork, and so reads these accounts too.
const forgeReads = [
  zeroAddress,
  '0x1804c8AB1F12E6bbf3894d4083f33e07309d1f38', // its default sender
  '0x4e59b44847b379578588920cA78FbF26c0B4956C', // the CREATE2 deployer
]

// anvil with a new funded account, and what the scenario notes there.
async function expect(t, scenario) {
  const mining = scenario.atOnce ? ['--no-mining'] : ['--block-time', '0.1', '--mixed-mining']
  const { anvil, url } = await startAnvil(mining)
  t.after(() => anvil.kill())
  const key = generatePrivateKey()
  t.diagnostic(`key ${key}`)
  await rpc(url, 'anvil_setBalance', privateKeyToAddress(key), toHex(parseEther('10')))
  const state = async () => JSON.stringify(await rpc(url, 'txpool_inspect'))
  const [notes] = await Promise.all([play(t, scenario, { name: 'anvil', url, state }, key), scenario.atOnce && mineOnce(t, url, scenario.atOnce)])
  return { url, key, notes }
}

// anvil reads a sender's nonce, and then puts a transaction in its pool to wait for the one before. If
// that is mined in between, it waits for ever. So of those sent at once, none is mined until all are there.
async function mineOnce(t, url, transactions) {
  while (Number((await rpc(url, 'txpool_status')).pending) < transactions) await sleep(50, null, { signal: t.signal })
  await rpc(url, 'evm_mine')
}

async function play(t, scenario, { name, url, state }, key) {
  const notes = []
  const tapped = await tap(url)
  const cleanups = []
  const alarm = setTimeout(async () => {
    console.log(`${t.fullName} is still running on ${name}.\n${tapped.report()}`)
    console.log(`The state of ${name}:\n${await state().catch(String)}`)
  }, suspicious)
  t.after(tapped.close)
  try {
    await scenario({ url: tapped.url, key, id: `run-${keccak256(toHex(url + key)).slice(2, 12)}`, note: (fact) => notes.push(fact), after: (f) => cleanups.push(f) })
  } catch (cause) {
    throw new Error(`it failed on ${name}`, { cause })
  } finally {
    clearTimeout(alarm)
    await Promise.all(cleanups.map((f) => f()))
  }
  return notes
}

async function fund(key, scenario) {
  const account = mnemonicToAccount(`${'test '.repeat(11)}junk`, { addressIndex: 5 + scenarios.indexOf(scenario) })
  const client = createWalletClient({ account, chain, transport: http(weftURL) }).extend(publicActions)
  await client.waitForTransactionReceipt({ hash: await client.sendTransaction({ to: privateKeyToAddress(key), value: parseEther('10') }) })
}

// A group that hosts none of the accounts that were used on an anvil.
async function unrelatedGroup(anvilURL, key) {
  const used = new Set([privateKeyToAddress(key), ...forgeReads])
  for (let block = Number(await rpc(anvilURL, 'eth_blockNumber')); block > 0; block--) {
    for (const { action, result } of await rpc(anvilURL, 'trace_block', toHex(block))) used.add(action.to ?? result.address)
  }
  const related = await Promise.all([...used].map((address) => rpc(weftURL, 'weft_groupOf', address)))
  return [...Array(Number(groups)).keys()].find((group) => !related.includes(group))
}

function agree({ pause } = {}) {
  for (const scenario of scenarios) {
    it(scenario.name, { timeout }, async (t) => {
      const { url, key, notes } = await expect(t, scenario)
      await fund(key, scenario)
      if (pause) {
        const group = `group:${await unrelatedGroup(url, key)}`
        await run(weft, ['dev', 'pause', group, '--dir', dir])
        t.after(() => run(weft, ['dev', 'resume', group, '--dir', dir]))
      }
      assert.deepEqual(await play(t, scenario, weftChain, key), notes)
    })
  }
}

describe('real clients get the same results as on anvil', () => {
  before(async () => {
    for (const folder of ['build/broadcast', 'ignition/deployments']) rmSync(root + folder, { recursive: true, force: true })
    await Promise.all([run(foundry('forge'), ['build']), hardhat(['compile'])])
  })

  describe('on a quiet network', { concurrency: true }, () => agree())

  describe('while an unrelated group is paused', () => agree({ pause: true }))

  describe('under load', { concurrency: true }, () => {
    let bench
    before(async () => {
      const position = async () => Number(await rpc(weftURL, 'weft_position'))
      const start = await position()
      bench = spawn(weft, ['bench', '--rpc', weftURL, '--workload', 'steady', '--rate', '300', '--duration', '3m'], { stdio: 'ignore' })
      while (bench.exitCode === null && (await position()) < start + 1000) await sleep(100)
    })
    after(async () => {
      assert.equal(bench.exitCode, null, 'the load ended early')
      bench.kill('SIGKILL')
      await once(bench, 'exit')
    })
    agree()
  })
})
