import { appendFileSync } from 'node:fs'
import { ponder } from 'ponder:registry'
import { transfer } from 'ponder:schema'

async function index({ event, context }) {
  const { block, transaction, log } = event
  const facts = [block.number, block.hash, transaction.transactionIndex, transaction.hash, transaction.from, log.logIndex, log.address, log.data]
  await context.db.insert(transfer).values({ id: event.id, value: event.args.value })
  appendFileSync(process.env.INDEXED, `${facts.join(' ')}\n`)
}

ponder.on('Token:Transfer', index)
ponder.on('Mint:Transfer', index)
