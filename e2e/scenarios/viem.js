import assert from 'node:assert/strict'
import { createWalletClient, encodeFunctionData, getContract, http, maxUint256, parseEther, parseEventLogs, parseSignature, publicActions } from 'viem'
import { privateKeyToAccount } from 'viem/accounts'
import { foundry } from 'viem/chains'
import { built, essence, failure, uniswap } from '../tools/tools.js'

// Uniswap V2: liquidity, swaps, a flash swap that re-enters the pair, and a permit.
export async function viem({ url, key, note }) {
  const account = privateKeyToAccount(key)
  const me = account.address
  const client = createWalletClient({ account, chain: foundry, transport: http(url) }).extend(publicActions)

  const mined = (hash) => client.waitForTransactionReceipt({ hash })
  const deploy = async ({ abi, bytecode }, ...args) => {
    const receipt = await mined(await client.deployContract({ abi, bytecode, args }))
    note(essence(receipt))
    return getContract({ abi, address: receipt.contractAddress, client })
  }
  // A pair's first call in a second costs more, so gas is left out. The fixed limit
  // in "ample" is for anvil, whose estimate does not allow for that.
  const ample = { gas: 500_000n }
  const sent = async (hash) => {
    const receipt = await mined(await hash)
    note({ ...essence(receipt), gasUsed: undefined })
    return receipt
  }

  const a = await deploy(built('Token'), 'A')
  const b = await deploy(built('Token'), 'B')
  const factory = await deploy(uniswap('core', 'UniswapV2Factory'), me)
  const weth = await deploy(uniswap('periphery', 'WETH9'))
  const router = await deploy(uniswap('periphery', 'UniswapV2Router02'), factory.address, weth.address)
  const borrower = await deploy(built('Borrower'))
  for (const token of [a, b]) {
    await sent(token.write.approve([router.address, maxUint256]))
    await sent(token.write.transfer([borrower.address, 1000n]))
  }

  const lot = parseEther('1000')
  const { blockNumber: fromBlock } = await sent(router.write.addLiquidity([a.address, b.address, lot, lot, 0n, 0n, me, maxUint256]))
  await sent(router.write.addLiquidityETH([a.address, lot, 0n, 0n, me, maxUint256], { value: parseEther('1') }))
  const pair = getContract({ ...uniswap('core', 'UniswapV2Pair'), address: await factory.read.getPair([a.address, b.address]), client })

  const path = [b.address, a.address, weth.address]
  note(await router.read.getAmountsOut([parseEther('1'), path]))
  const swap = await sent(router.write.swapExactTokensForETH([parseEther('1'), 0n, path, me, maxUint256], ample))
  note(await client.getBalance(weth))
  note((await failure(router.simulate.swapExactTokensForETH([1000n, lot, path, me, maxUint256]))).shortMessage)

  const flash = await sent(borrower.write.borrow([pair.address, 100_000n, 100_400n], ample))
  assert.equal(parseEventLogs({ abi: borrower.abi, logs: flash.logs })[0].args.refusal, 'UniswapV2: LOCKED')
  assert.equal((await sent(borrower.write.borrow([pair.address, 100_000n, 100_000n], ample))).status, 'reverted')
  const frames = ({ type, from, to, input, calls = [] }) => ({ type, from, to, input, calls: calls.map(frames) })
  note(frames(await client.request({ method: 'debug_traceTransaction', params: [flash.transactionHash, { tracer: 'callTracer' }] })))

  const stateTrace = (tracerConfig) => client.request({ method: 'debug_traceTransaction', params: [flash.transactionHash, { tracer: 'prestateTracer', tracerConfig }] })
  const tokens = (state) => [a, b].map(({ address }) => state[address.toLowerCase()]?.storage)
  const [prestate, { pre, post }] = [await stateTrace({}), await stateTrace({ diffMode: true })]
  note([tokens(prestate), tokens(pre), tokens(post), prestate[me.toLowerCase()].nonce, post[me.toLowerCase()].nonce])
  const traces = await client.request({ method: 'debug_traceBlockByHash', params: [flash.blockHash, { tracer: 'callTracer' }] })
  note(frames(traces[flash.transactionIndex].result))

  const call = (contract, functionName, ...args) => ({ to: contract.address, abi: contract.abi, functionName, args })
  const calls = [call(b, 'transfer', weth.address, 5n), call(b, 'balanceOf', weth.address), call(b, 'transfer', weth.address, maxUint256)]
  const { results } = await client.simulateCalls({ account: me, calls })
  note(results.map(({ status, result, gasUsed, logs = [] }) => ({ result, ...essence({ status, gasUsed, logs }) })))

  const liquidity = (await pair.read.balanceOf([me])) / 2n
  const fields = { owner: 'address', spender: 'address', value: 'uint256', nonce: 'uint256', deadline: 'uint256' }
  const permit = await client.signTypedData({
    domain: { name: 'Uniswap V2', version: '1', chainId: foundry.id, verifyingContract: pair.address },
    types: { Permit: Object.entries(fields).map(([name, type]) => ({ name, type })) },
    primaryType: 'Permit',
    message: { owner: me, spender: router.address, value: liquidity, nonce: 0n, deadline: maxUint256 },
  })
  const { v, r, s } = parseSignature(permit)
  await sent(router.write.removeLiquidityWithPermit([a.address, b.address, liquidity, 0n, 0n, me, maxUint256, false, Number(v), r, s], ample))

  const data = encodeFunctionData({ abi: a.abi, functionName: 'transfer', args: [borrower.address, 1n] })
  const serializedTransaction = await client.signTransaction(await client.prepareTransactionRequest({ to: a.address, data }))
  note(essence(await client.sendRawTransactionSync({ serializedTransaction })))

  note((await pair.getEvents.Swap({}, { fromBlock })).map((event) => event.args))
  note(await b.read.balanceOf([me], { blockNumber: swap.blockNumber }))
  note(await a.read.totalSupply({ stateOverride: [{ address: a.address, state: [] }] }))
}
