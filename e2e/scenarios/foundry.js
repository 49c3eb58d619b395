import assert from 'node:assert/strict'
import { essence, failure, foundry, readJSON, rpc, run } from '../tools/tools.js'

// forge create, and then cast.
export async function cast({ url, key, note }) {
  const cast = (...args) => run(foundry('cast'), args, { ETH_RPC_URL: url })
  const create = ['create', 'contracts/Token.sol:Token', '--rpc-url', url, '--private-key', key, '--broadcast', '--json']
  const { deployer, deployedTo: token } = JSON.parse(await run(foundry('forge'), [...create, '--constructor-args', 'C']))
  const transfer = [token, 'transfer(address,uint256)', token]

  for (const type of [[], ['--legacy']]) {
    const receipt = JSON.parse(await cast('send', ...transfer, '7', '--private-key', key, '--json', ...type))
    note(essence(receipt))
    note(await cast('tx', receipt.transactionHash, 'input'))
    assert.equal(await cast('block', receipt.blockHash, '--field', 'number'), `${Number(receipt.blockNumber)}`)
  }
  note(await cast('call', token, 'balanceOf(address)(uint256)', token))
  note([await cast('nonce', deployer), await cast('nonce', token), await cast('codesize', token), await cast('storage', token, '2')])
  note(JSON.parse(await cast('logs', '--address', token, '--from-block', '0', '--json')).map((log) => log.data))
  const [{ address, storageKeys }] = JSON.parse(await cast('access-list', ...transfer, '1', '--from', deployer, '--json')).accessList
  note([address, storageKeys.sort()])
  note((await failure(cast('send', ...transfer, '1000000000ether', '--private-key', key))).stderr.match(/0xe450d38c\w+/)[0])
  assert.match((await failure(cast('send', ...transfer, '1', '--private-key', key, '--nonce', '0'))).stderr, /nonce too low/)
}

// forge script, which sends its 100 transactions at once.
script.atOnce = 100
export async function script({ url, key, note, id }) {
  const folder = `build/broadcast/${id}`
  const args = ['script', 'contracts/Airdrop.sol', '--rpc-url', url, '--private-key', key, '--broadcast']
  await run(foundry('forge'), args, { FOUNDRY_BROADCAST: folder })
  const { transactions } = readJSON(`${folder}/Airdrop.sol/31337/run-latest.json`)
  assert.equal(transactions.length, script.atOnce)
  const receipts = await Promise.all(transactions.map(({ hash }) => rpc(url, 'eth_getTransactionReceipt', hash)))
  note(receipts.map((receipt) => JSON.stringify(essence(receipt))).sort().map((text) => JSON.parse(text)))
}
