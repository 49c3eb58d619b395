// Ponder on its default settings: every Transfer on the chain from block 0, with its transaction.
import { createConfig } from 'ponder'
import { parseAbi } from 'viem'

const everywhere = (event) => ({ chain: 'weft', abi: parseAbi([event]), startBlock: 0 })

export default createConfig({
  chains: { weft: { id: 31337, rpc: process.env.WEFT_RPC } },
  contracts: {
    Token: everywhere('event Transfer(address indexed from, address indexed to, uint256 value)'),
    Mint: everywhere('event Transfer(address indexed from, address indexed to, uint256 indexed value)'),
  },
})
