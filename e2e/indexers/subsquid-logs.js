// Subsquid on its default settings, with every log and no receipt. It then stops at a block that has a bloom and no log.
import { appendFileSync } from 'node:fs'
import { EvmBatchProcessor } from '@subsquid/evm-processor'

const processor = new EvmBatchProcessor()
  .setRpcEndpoint(process.env.WEFT_RPC)
  .setFinalityConfirmation(0) // it has no default
  .addLog({})

const database = {
  connect: async () => ({ height: -1, hash: '0x' }),
  transact: (_, handle) => handle(),
}

processor.run(database, async ({ blocks }) => {
  for (const { header, logs } of blocks) {
    for (const { logIndex, address } of logs) appendFileSync(process.env.INDEXED, `${header.height} ${logIndex} ${address}\n`)
  }
})
