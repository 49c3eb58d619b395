import assert from 'node:assert/strict'
import { createWalletClient, encodeFunctionData, http, keccak256, parseSignature, publicActions, zeroAddress, zeroHash } from 'viem'
import { privateKeyToAccount } from 'viem/accounts'
import { foundry as chain } from 'viem/chains'
import { built, essence, failure, foundry, readJSON, rpc, run } from '../tools/tools.js'

// EIP-7702 with viem: an account delegates by itself, and another through a sponsor.
export async function viemDelegates({ url, key, note }) {
  const [me, guest] = [key, keccak256(key)].map((key) => privateKeyToAccount(key))
  const client = createWalletClient({ account: me, chain, transport: http(url), pollingInterval: 50 }).extend(publicActions)
  const sent = async (hash) => {
    const receipt = await client.waitForTransactionReceipt({ hash: await hash })
    const { authorizationList } = await client.getTransaction({ hash: await hash })
    const accounts = await Promise.all([me, guest].flatMap((account) => [client.getCode(account), client.getTransactionCount(account)]))
    note([receipt.type, essence(receipt), authorizationList, accounts])
    return receipt
  }
  const deploy = async (contract, ...args) => (await sent(client.deployContract({ ...contract, args }))).contractAddress
  const { abi } = built('Batcher', 'Delegation')
  const [batcher, refunder, token] = [await deploy(built('Batcher', 'Delegation')), await deploy(built('Refunder', 'Delegation')), await deploy(built('Token'), 'T')]
  const pay = (to, amount) => ({ to: token, value: 0n, data: encodeFunctionData({ ...built('Token'), functionName: 'transfer', args: [to, amount] }) })
  const batch = ({ address }, calls, { v = 0, r = zeroHash, s = zeroHash } = {}) => ({ abi, address, functionName: 'execute', args: [calls, v, r, s] })

  const own = await client.signAuthorization({ contractAddress: batcher, executor: 'self' })
  const first = await sent(client.writeContract({ ...batch(me, [pay(guest.address, 50n), pay(token, 1n)]), authorizationList: [own] }))
  assert.equal(first.logs.length, 2)
  assert.equal((await sent(client.sendTransaction({ to: refunder, value: 7n }))).logs.length, 1) // its code runs when it is called back

  await sent(client.sendTransaction({ to: guest.address, value: 1n })) // anvil refunds gas even for an empty authority, once that has been read
  const authorizationList = [await client.signAuthorization({ account: guest, contractAddress: batcher })]
  const calls = [pay(token, 2n), pay(refunder, 3n)]
  const hash = await client.readContract({ abi, address: guest.address, functionName: 'digest', args: [calls], authorizationList })
  const sponsored = await sent(client.writeContract({ ...batch(guest, calls, parseSignature(await guest.sign({ hash }))), authorizationList }))
  assert.equal(sponsored.logs.length, 2)
  const trace = (config) => rpc(url, 'debug_traceTransaction', sponsored.transactionHash, config)
  note((await trace({ tracer: 'callTracer' })).calls.map(({ type, to, input }) => [type, to, input]))
  const { nonce, code, storage } = (await trace({ tracer: 'prestateTracer', tracerConfig: { diffMode: true } })).post[guest.address.toLowerCase()]
  note([nonce, code, storage])

  await sent(client.sendTransaction({ to: guest.address, value: 10n ** 17n, authorizationList })) // which is used up by now
  assert.match((await failure(client.sendTransaction({ account: guest, to: token, nonce: 0, gas: 50_000n }))).details, /nonce too low/)
  const elsewhere = await client.signAuthorization({ account: guest, contractAddress: token })
  assert.equal((await sent(client.writeContract({ ...batch(guest, calls), authorizationList: [elsewhere], gas: 200_000n }))).status, 'reverted')
  const none = await client.signAuthorization({ account: guest, contractAddress: zeroAddress, executor: 'self' })
  await sent(client.sendTransaction({ account: guest, to: guest.address, authorizationList: [none] }))
  const { blockNumber } = sponsored
  note([await client.getCode({ ...guest, blockNumber: 0n }), await client.getCode({ ...me, blockNumber })])
}

// The same with cast send --auth, and with a forge script.
export async function foundryDelegates({ url, key, note, id }) {
  const cast = (...args) => run(foundry('cast'), args, { ETH_RPC_URL: url })
  const [me, guest, folder] = [privateKeyToAccount(key).address, privateKeyToAccount(keccak256(key)).address, `build/delegations/${id}`]
  await run(foundry('forge'), ['script', 'contracts/Delegation.sol:Delegation', '--sig', 'run(uint256)', key, '--rpc-url', url, '--broadcast', '--slow'], { FOUNDRY_BROADCAST: folder })
  const { receipts } = readJSON(`${folder}/Delegation.sol/31337/run-latest.json`)
  note(receipts.map(essence))
  const batcher = receipts[0].contractAddress
  assert.equal(await cast('call', me, 'batches()(uint256)'), '3')
  await cast('send', guest, '--value', '1', '--private-key', key) // as above
  const signed = await cast('wallet', 'sign-auth', batcher, '--private-key', keccak256(key))
  for (const [to, auth] of [[guest, signed], [me, zeroAddress]]) {
    note(essence(JSON.parse(await cast('send', to, '--auth', auth, '--private-key', key, '--json'))))
    note([await cast('code', to), await cast('nonce', to)])
  }
}
