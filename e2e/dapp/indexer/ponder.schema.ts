import { onchainTable } from 'ponder'

export const signature = onchainTable('signature', (t) => ({ number: t.bigint().primaryKey(), countAfterBlock: t.bigint() }))
