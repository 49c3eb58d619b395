import { createConfig } from 'ponder'
import { chain, guestbook } from '../guestbook.js'

export default createConfig({
  chains: { weft: { id: chain.id, rpc: process.env.WEFT_RPC } },
  contracts: { Guestbook: { ...guestbook, chain: 'weft', startBlock: 0 } },
})
