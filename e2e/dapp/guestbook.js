// What the dapp's parts have in common.
import { defineChain, parseAbi } from 'viem'

export const chain = defineChain({
  id: 70001,
  name: 'Weft',
  nativeCurrency: { name: 'Ether', symbol: 'ETH', decimals: 18 },
  rpcUrls: { default: { http: [process.env.WEFT_RPC], webSocket: [process.env.WEFT_RPC.replace('http', 'ws')] } },
})

export const guestbook = {
  address: process.env.GUESTBOOK,
  abi: parseAbi([
    'event Signed(uint256 indexed number, address indexed guest)',
    'function sign(string message)',
    'function count() view returns (uint256)',
  ]),
}

// One line for each event, as the test compares them.
export const describe = (log) => `${log.args.number} ${log.args.guest.toLowerCase()} ${log.blockNumber}\n`
