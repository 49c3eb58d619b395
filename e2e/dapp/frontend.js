// A page that shows each signature as it comes. It has no API key. Over HTTP viem polls a filter, and over a WebSocket it subscribes.
import { appendFileSync } from 'node:fs'
import { createPublicClient, http, webSocket } from 'viem'
import { chain, describe, guestbook } from './guestbook.js'

const transport = process.argv[2] === 'websocket' ? webSocket(undefined, { timeout: 100_000 }) : http(undefined, { timeout: 100_000 })

createPublicClient({ chain, transport, pollingInterval: 200 }).watchContractEvent({
  ...guestbook,
  eventName: 'Signed',
  onLogs: (logs) => appendFileSync(process.env.INDEXED, logs.map(describe).join('')),
  onError: (error) => {
    console.error(error)
    process.exit(1)
  },
})
