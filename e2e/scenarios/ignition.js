import assert from 'node:assert/strict'
import { toFunctionSelector } from 'viem'
import { hardhat, readJSON, rpc } from '../tools/tools.js'

// Hardhat Ignition deploys a proxy and upgrades it.
export async function ignition({ url, key, note, id }) {
  const args = ['ignition', 'deploy', 'ignition/modules/Upgrade.cjs', '--network', 'target', '--deployment-id', id]
  await hardhat(args, { RPC_URL: url, PRIVATE_KEY: key })
  const addresses = readJSON(`ignition/deployments/${id}/deployed_addresses.json`)
  note(addresses)
  const value = await rpc(url, 'eth_call', { to: addresses['Upgrade#Proxied'], data: toFunctionSelector('value()') }, 'latest')
  assert.equal(Number(value), 42)
}
