// What an exchange's back end does with viem. exchange_test.go starts the network and runs this file.
import assert from 'node:assert/strict'
import { before, describe, it } from 'node:test'
import { setTimeout as sleep } from 'node:timers/promises'
import { createPublicClient, createWalletClient, http, pad, toHex, webSocket } from 'viem'
import { generatePrivateKey, mnemonicToAccount, privateKeyToAccount } from 'viem/accounts'
import { foundry as chain } from 'viem/chains'
import { failure, run } from './tools/tools.js'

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

    let cursor = {} // store it in the same database transaction as the credits
    const credited = []
    // It returns when the connection ends.
    async function follow(url, from, onMessage) {
      const client = createPublicClient({ chain, transport: webSocket(url.replace('http', 'ws'), { reconnect: false }) })
      const connection = await client.transport.getRpcClient()
      const close = () => connection.close()
      const ended = new Promise((resolve) => connection.socket.addEventListener('close', resolve))
      t.signal.addEventListener('abort', close)
      await client.transport.subscribe({ params: ['transactions', { ...from, addresses }], onData: ({ result }) => onMessage(result) })
      await ended
    }
    const depositsOf = ({ balances }) => balances.filter((b) => addresses.includes(b.address)).map((b) => [b.address, BigInt(b.after) - BigInt(b.before)])
    function credit({ transactions, through, log }) {
      credited.push(...transactions.flatMap(depositsOf))
      cursor = { after: through, log }
    }
    async function followForEver() {
      for (let i = 1; !t.signal.aborted; i++) {
        await follow(urls[i % urls.length], cursor, credit).catch((error) => {
          if (error.code === -32602) throw error // the network has been recovered: see docs/events.md
        })
        await sleep(100)
      }
    }

    followForEver()
    await until(() => cursor.after)
    await deposit(7, 100n)
    await send({ to: account.address })
    await until(() => credited.length === 1)
    const atKill = cursor
    await run(weft, ['dev', 'kill', 'gateway-1', '--dir', dir])
    await deposit(19_999, 200n)
    await deposit(7, 300n)
    await until(() => credited.length >= 3)
    assert.deepEqual(credited, [[addresses[7], 100n], [addresses[19_999], 200n], [addresses[7], 300n]])

    const late = [] // of a reader that was away for both deposits
    follow(urls[0], atKill, ({ transactions }) => late.push(...transactions.flatMap(depositsOf)))
    await until(() => late.length >= 2)
    assert.deepEqual(late, credited.slice(1))
  })
})

describe('a team', () => {
  const walletAt = (url) => createWalletClient({ account: privateKeyToAccount(generatePrivateKey()), chain, transport: http(url, { retryCount: 0 }) })
  const refusal = async (sent) => (await failure(sent)).details
  let team

  before(async () => {
    const output = await run(weft, ['team', 'add', 'venue', '--dir', dir])
    team = walletAt(`${urls[0]}/?key=${output.trim()}`)
    await run(weft, ['team', 'set', 'anonymous', '--gas', '0', '--dir', dir])
  })

  it('pays for one user, whatever that calls, and for no stranger', { timeout }, async () => {
    const [user, stranger] = [walletAt(urls[0]), walletAt(urls[0])]
    const { address } = user.account
    const until = Math.floor(Date.now() / 1000) + 3600
    const sponsor = (...params) => team.request({ method: 'weft_sponsorSender', params })
    const call = (from) => from.sendTransactionSync({ to: account.address })

    assert.match(await refusal(sponsor(address, 50_000, Date.now())), /until must be in Unix seconds/)
    assert.match(await refusal(sponsor(address, -1, until)), /invalid argument 1/)
    assert.match(await refusal(sponsor(address, 50_000)), /missing value for required argument 2/)
    assert.match(await refusal(user.request({ method: 'weft_sponsorSender', params: [address, 50_000, until] })), /API key/)

    assert.equal(await sponsor(address, 50_000, toHex(until)), true)
    assert.match(await refusal(call(stranger)), /quota exceeded/)
    await call(user)
    await call(user)
    assert.match(await refusal(call(user)), /quota exceeded/)
    let quota
    while ((quota = await team.request({ method: 'weft_quota' })).senders[0].used < 42_000) await sleep(50)
    assert.deepEqual(quota.senders, [{ address: address.toLowerCase(), gas: 50_000, used: 42_000, until }])
    assert.equal(quota.total.gas, 42_000)
  })

  it('pays for EIP-7702 wallets that call only its contracts', { timeout }, async () => {
    const deploy = async (code) => (await team.sendTransactionSync({ data: `0x60${toHex(code.length / 2, { size: 1 }).slice(2)}8060095f395ff3${code}` })).contractAddress
    const calls = (to) => `5f5f5f5f5f73${to.slice(2)}5af150`
    const [shop, other] = [await deploy('00'), await deploy('00')]
    await team.request({ method: 'weft_sponsor', params: [shop] })
    async function sendThrough(code) {
      const user = walletAt(urls[0])
      const authorizationList = [await user.signAuthorization({ contractAddress: await deploy(code), executor: 'self' })]
      return user.sendTransactionSync({ to: user.account.address, authorizationList })
    }
    assert.equal((await sendThrough(calls(shop) + calls(shop))).status, 'success')
    assert.match(await refusal(sendThrough(calls(shop) + calls(other))), /quota exceeded/)
  })
})
