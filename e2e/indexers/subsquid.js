// Subsquid on its default settings: every Transfer on the chain from block 0, with its transaction and receipt.
import { appendFileSync } from 'node:fs'
import { EvmBatchProcessor } from '@subsquid/evm-processor'
import { toEventSelector } from 'viem'

const processor = new EvmBatchProcessor()
  .setRpcEndpoint(process.env.WEFT_RPC)
  .setFinalityConfirmation(0) // it has no default
  .setFields({ transaction: { gasUsed: true } }) // so that it reads the receipts too
  .addLog({ topic0: [toEventSelector('Transfer(address,address,uint256)')], transaction: true })

// It asks a database only to remember how far it has come.
const database = {
  connect: async () => ({ height: -1, hash: '0x' }),
  transact: (_, handle) => handle(),
}

processor.run(database, async ({ blocks }) => {
  for (const { header, logs } of blocks) {
    for (const { transaction, logIndex, address, data } of logs) {
      const facts = [header.height, header.hash, transaction.transactionIndex, transaction.hash, transaction.from, logIndex, address, data]
      appendFileSync(process.env.INDEXED, `${facts.join(' ')}\n`)
    }
  }
})
