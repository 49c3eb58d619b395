// Forks a network with anvil at a block, and prints an account's nonce and a holder's balance of a token there.
// Usage: node fork.js URL BLOCK ACCOUNT TOKEN HOLDER
import { createPublicClient, erc20Abi, http } from 'viem'
import { startAnvil } from './tools/tools.js'

const [upstream, block, account, token, holder] = process.argv.slice(2)
const { anvil, url } = await startAnvil(['--fork-url', upstream, '--fork-block-number', block, '--no-storage-caching'])
try {
  const client = createPublicClient({ transport: http(url) })
  const nonce = await client.getTransactionCount({ address: account })
  const deployed = await client.getCode({ address: token })
  const balance = deployed ? await client.readContract({ abi: erc20Abi, address: token, functionName: 'balanceOf', args: [holder] }) : 'none'
  console.log(`nonce ${nonce}, balance ${balance}`)
} finally {
  anvil.kill()
}
