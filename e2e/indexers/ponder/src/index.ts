import { appendFileSync } from 'node:fs'
import { ponder } from 'ponder:registry'
import { transfer } from 'ponder:schema'
import { erc20Abi } from 'viem'

async function index({ event, context }) {
  const { block, transaction, log } = event
  const facts = [block.number, block.hash, transaction.transactionIndex, transaction.hash, transaction.from, log.logIndex, log.address, log.data]
  if (process.env.READ_BALANCES) {
    // As of the event's block, which takes an archive host once that is old.
    facts.push('balance', await context.client.readContract({ abi: erc20Abi, address: log.address, functionName: 'balanceOf', args: [event.args.to] }))
  }
  await context.db.insert(transfer).values({ id: event.id, value: event.args.value })
  appendFileSync(process.env.INDEXED, `${facts.join(' ')}\n`)
}

ponder.on('Token:Transfer', index)
ponder.on('Mint:Transfer', index)
