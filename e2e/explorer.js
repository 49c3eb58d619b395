// Sends the same signed transactions to the given gateway and to a new anvil, and compares what an explorer would show of them.
import assert from 'node:assert/strict'
import { createPublicClient, encodeFunctionData, getContractAddress, http, toHex } from 'viem'
import { mnemonicToAccount } from 'viem/accounts'
import { built, foundry, rpc, run, startAnvil } from './tools/tools.js'

await run(foundry('forge'), ['build', 'contracts/Explored.sol', '--out', 'build/explorer', '--cache-path', 'build/explorer-cache'])
const { abi, bytecode } = built('Explored', 'Explored', 'explorer')
const { anvil, url: anvilURL } = await startAnvil([])
process.on('exit', () => anvil.kill())
const weftURL = process.argv[2]

const [account, authority] = [0, 1].map((addressIndex) => mnemonicToAccount(`${'test '.repeat(11)}junk`, { addressIndex }))
const contract = getContractAddress({ from: account.address, nonce: 0n })
const [payee, callee, stranger] = ['11', '22', '33'].map((byte) => `0x${byte.repeat(20)}`)
const sha256 = toHex(2, { size: 20 })
const call = (functionName, address, value = 0n) => ({ to: contract, value, data: encodeFunctionData({ abi, functionName, args: [address] }) })
const authorizationList = [await authority.signAuthorization({ address: contract, chainId: 31337, nonce: 0 })]
const transactions = [
  { data: bytecode },
  call('tour', payee, 100n),
  call('refuse', payee, 100n),
  call('hash', callee),
  { to: payee, value: 5n },
  { to: callee },
  { ...call('hash', callee), to: authority.address, authorizationList },
  { data: '0x5f5ffd' }, // a deployment that reverts
]

// Each transaction gets a block of its own on both chains.
const hashes = []
const blocks = { [weftURL]: [], [anvilURL]: [] }
for (const [nonce, fields] of transactions.entries()) {
  const raw = await account.signTransaction({ chainId: 31337, nonce, gas: 2_000_000n, maxFeePerGas: 2_000_000_000n, ...fields })
  for (const url of [weftURL, anvilURL]) {
    const hash = (hashes[nonce] = await rpc(url, 'eth_sendRawTransaction', raw))
    const { blockNumber } = await createPublicClient({ transport: http(url), pollingInterval: 20 }).waitForTransactionReceipt({ hash })
    await rpc(url, 'eth_getBlockByNumber', toHex(blockNumber), false) // which waits for the block's end
    blocks[url].push(Number(blockNumber))
  }
}

// On a busy machine, history may take longer than one question waits for it.
for (let tries = 0; tries < 12 && !(await rpc(weftURL, 'weft_getReceiptProof', hashes.at(-1)).catch(() => null)); ) tries++

async function same(what, ask) {
  const [ours, theirs] = await Promise.all([weftURL, anvilURL].map((url) => ask((...request) => rpc(url, ...request), blocks[url], url === anvilURL)))
  assert.deepEqual({ [what]: ours }, { [what]: theirs })
  return ours
}

const pick = (object, ...names) => Object.fromEntries(names.map((name) => [name, object[name]]))
const listed = (txs, receipts) =>
  txs.map((tx, i) => ({
    ...pick(tx, 'hash', 'type', 'from', 'to', 'nonce', 'value', 'input'),
    ...pick(receipts[i], 'transactionHash', 'status', 'gasUsed', 'contractAddress', 'logsBloom'),
  }))

// Parity and Erigon leave out an inner call of a precompile that is paid nothing, and anvil does not. Each call of hash makes one, before its only other call.
const callsPrecompile = ({ transactionHash }) => [hashes[3], hashes[6]].includes(transactionHash)
function withoutPrecompile(trace) {
  if (!callsPrecompile(trace)) return trace
  if (trace.action.to === sha256) return []
  return trace.traceAddress.length === 0 ? { ...trace, subtraces: 1 } : { ...trace, traceAddress: [0] }
}

function flat(traces, isAnvil) {
  return (isAnvil ? traces.flatMap(withoutPrecompile) : traces)
    .filter(({ transactionHash }) => hashes.includes(transactionHash))
    .map(({ blockHash, blockNumber, transactionPosition, result = null, ...trace }) => ({ ...trace, result }))
}

await same('level', (ask) => ask('ots_getApiLevel'))
for (const [i, hash] of hashes.entries()) {
  await same(`trace ${i}`, async (ask, _, isAnvil) => flat(await ask('trace_transaction', hash), isAnvil))
  await same(`block's traces ${i}`, async (ask, block, isAnvil) => flat(await ask('trace_block', toHex(block[i])), isAnvil))
  await same(`error ${i}`, (ask) => ask('ots_getTransactionError', hash))
  await same(`nonce ${i}`, (ask) => ask('ots_getTransactionBySenderAndNonce', account.address, i))
  // anvil lists only calls, with those of precompiles, and gives a value to those that can move none.
  await same(`calls ${i}`, async (ask, _, isAnvil) =>
    (await ask('ots_traceTransaction', hash)).filter(({ type, to }) => type.endsWith('CALL') && !(isAnvil && to === sha256)).map((frame) => (frame.type === 'CALL' ? frame : { ...frame, value: null })),
  )
  await same(`block ${i}`, async (ask, block) => {
    const [header, details] = await Promise.all([ask('erigon_getHeaderByNumber', block[i]), ask('ots_getBlockDetails', block[i])])
    assert.deepEqual(await ask('ots_getBlockDetailsByHash', header.hash), details)
    assert.equal(details.block.transactionCount, Number(await ask('eth_getBlockTransactionCountByHash', header.hash)))
    const { fullblock, receipts } = await ask('ots_getBlockTransactions', block[i], 0, 1)
    return [details.issuance, listed(fullblock.transactions, receipts)]
  })
}
await same('an unused nonce', (ask) => ask('ots_getTransactionBySenderAndNonce', account.address, hashes.length))
await same("an authorization's nonce", (ask) => ask('ots_getTransactionBySenderAndNonce', authority.address, 0))

// anvil also lists the transaction's own payment, and the two that were reverted.
const operations = await rpc(weftURL, 'ots_getInternalOperations', hashes[1])
assert.deepEqual(operations, (await rpc(anvilURL, 'ots_getInternalOperations', hashes[1])).filter((_, i) => ![0, 3, 4].includes(i)))
const [destroyed, child] = operations.map(({ to }) => to)

for (const address of [contract, child, payee, authority.address]) await same(`creator of ${address}`, (ask) => ask('ots_getContractCreator', address))

for (const address of [account.address, authority.address, contract, destroyed, child, payee, callee, stranger]) {
  await same(`code of ${address}`, (ask) => ask('ots_hasCode', address, 'latest'))
  for (const side of ['fromAddress', 'toAddress']) {
    await same(`${side} ${address}`, async (ask, _, isAnvil) => flat(await ask('trace_filter', { fromBlock: '0x0', [side]: [address] }), isAnvil))
  }
  // Weft also lists the transaction with the authorization for the contract, whose code it has borrowed.
  const isCompared = ({ hash }) => address !== contract || hash !== hashes[6]
  for (const [method, isLast, edge, join] of [['ots_searchTransactionsBefore', 'lastPage', -1, 'push'], ['ots_searchTransactionsAfter', 'firstPage', 0, 'unshift']]) {
    const found = await same(`${method} ${address}`, async (ask) => {
      const all = []
      for (let page, from = 0; !page?.[isLast]; from = Number(page.txs.at(edge)?.blockNumber)) {
        page = await ask(method, address, from, 2)
        assert.ok(page.txs.length <= 2 && page.receipts.every(({ timestamp }) => Number(timestamp) > 0))
        all[join](...listed(page.txs, page.receipts))
      }
      return all.filter(isCompared)
    })
    assert.equal(found.length === 0, address === stranger)
  }
}

for (const filter of [
  {},
  { toAddress: [sha256, payee] }, // the index of addresses has no precompile
  { fromAddress: [contract], toAddress: [payee] },
  { fromAddress: [contract], toAddress: [payee, callee], mode: 'intersection' },
  { fromAddress: [contract], after: 2, count: 3 },
]) {
  const found = await same(JSON.stringify(filter), async (ask, block, isAnvil) => flat(await ask('trace_filter', { fromBlock: toHex(block[1]), toBlock: toHex(block[4]), ...filter }), isAnvil))
  assert.ok(found.length > 0)
}
process.exit()
