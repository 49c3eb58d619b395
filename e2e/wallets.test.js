// Today's wallets: accounts that delegate, and a bundler on its defaults. wallets_test.go starts the network and runs this file.
import assert from 'node:assert/strict'
import { spawn } from 'node:child_process'
import { before, describe, it } from 'node:test'
import { setTimeout as sleep } from 'node:timers/promises'
import { createWalletClient, http, parseEther, publicActions, toHex } from 'viem'
import { createBundlerClient, entryPoint08Address, toSimple7702SmartAccount } from 'viem/account-abstraction'
import { generatePrivateKey, mnemonicToAccount, privateKeyToAccount } from 'viem/accounts'
import { foundry as chain } from 'viem/chains'
import { foundryDelegates, viemDelegates } from './scenarios/delegation.js'
import { built, failure, foundry, readJSON, root, rpc, run, startAnvil } from './tools/tools.js'

const { WEFT: weft, WEFT_RPC: weftURL, ALTO_PORT: port } = process.env
const timeout = 180_000
const funded = (addressIndex) => toHex(mnemonicToAccount(`${'test '.repeat(11)}junk`, { addressIndex }).getHdKey().privateKey)

// Alto, with only the options that it can't start without, once it answers.
// Its version is pinned: the safe mode of 0.0.20 fails on go-ethereum too. See journal/bundlers.md.
async function startAlto(t) {
  const options = { entrypoints: entryPoint08Address, 'rpc-url': weftURL, 'executor-private-keys': funded(3), 'utility-private-key': funded(4), port }
  const alto = spawn(`${root}node_modules/.bin/alto`, Object.entries(options).map(([name, value]) => `--${name}=${value}`), { stdio: ['ignore', 'pipe', 'inherit'] })
  t.after(() => alto.kill('SIGKILL'))
  let log = ''
  alto.stdout.on('data', (text) => (log += text))
  const url = `http://127.0.0.1:${port}`
  while (!(await rpc(url, 'eth_chainId').catch(() => false))) {
    assert.equal(alto.exitCode, null, log)
    await sleep(100, null, { signal: t.signal })
  }
  return url
}

describe('wallets', { concurrency: true }, () => {
  before(() => run(foundry('forge'), ['build']))

  for (const [i, scenario] of [viemDelegates, foundryDelegates].entries()) {
    it(`${scenario.name} as on anvil`, { timeout }, async (t) => {
      const { anvil, url } = await startAnvil(['--hardfork', 'osaka'])
      t.after(() => anvil.kill())
      const play = async (url, id) => {
        const notes = []
        await scenario({ url, id, key: funded(i), note: (fact) => notes.push(fact) })
        return notes
      }
      const want = await play(url, 'anvil')
      assert.deepEqual(await play(weftURL, 'weft'), want)
    })
  }

  it('the well-known contracts land at their addresses, and Alto bundles in safe mode', { timeout }, async (t) => {
    const createX = 'node_modules/@nomicfoundation/ignition-core/dist/src/internal/execution/strategy/createx-artifact.js'
    const deploy = () => run(weft, ['well-known', '--rpc', weftURL, '--signed', createX])
    assert.match(await deploy(), /^(0x\w+ deployed .*\n){5}0xba5Ed099633D3B313e4D5F7bdc1305d3c28ba5Ed deployed/)
    assert.doesNotMatch(await deploy(), /deployed/)

    const client = createWalletClient({ account: privateKeyToAccount(funded(2)), chain, transport: http(weftURL) }).extend(publicActions)
    const bundler = createBundlerClient({ client, transport: http(await startAlto(t), { timeout, retryCount: 0 }), pollingInterval: 100 })
    const fees = { maxFeePerGas: 1n, maxPriorityFeePerGas: 1n } // Alto estimates no operation whose price is zero
    const operate = async (contract) => {
      const owner = privateKeyToAccount(generatePrivateKey())
      await client.sendTransaction({ to: owner.address, value: parseEther('1') })
      const { contractAddress: implementation } = await client.waitForTransactionReceipt({ hash: await client.deployContract(contract) })
      const account = await toSimple7702SmartAccount({ client, owner, implementation })
      const to = privateKeyToAccount(generatePrivateKey()).address
      for (const authorization of [await client.signAuthorization(account.authorization), undefined]) {
        const hash = await bundler.sendUserOperation({ account, authorization, ...fees, calls: [{ to, value: 1n }, { to, value: 2n }] })
        assert.equal((await bundler.waitForUserOperationReceipt({ hash })).success, true)
      }
      assert.equal(await client.getBalance({ address: to }), 6n)
    }
    await operate(readJSON('node_modules/@account-abstraction/contracts/artifacts/Simple7702Account.json'))
    assert.match((await failure(operate(built('ClockWatcher', 'Delegation')))).details, /banned opcode: TIMESTAMP/)
  })
})
