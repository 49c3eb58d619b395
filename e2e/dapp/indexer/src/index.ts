import { appendFileSync } from 'node:fs'
import { ponder } from 'ponder:registry'
import { signature } from 'ponder:schema'
import { guestbook } from '../../guestbook.js'

ponder.on('Guestbook:Signed', async ({ event, context }) => {
  // Ponder reads the contract as of the event's block, however long ago that was.
  const countAfterBlock = await context.client.readContract({ ...guestbook, functionName: 'count' })
  await context.db.insert(signature).values({ number: event.args.number, countAfterBlock })
  appendFileSync(process.env.INDEXED, `${event.args.number} ${event.args.guest.toLowerCase()} ${event.block.number} ${countAfterBlock}\n`)
})
