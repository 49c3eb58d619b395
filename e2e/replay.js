// Has Foundry replay a transfer of one token, with cast run and with vm.rollFork. It prints what they say.
// Usage: node replay.js URL HASH TOKEN PAYEE BALANCE_BEFORE BUILD_FOLDER
import { foundry, run } from './tools/tools.js'

const [FORK_URL, TRANSFER, TOKEN, PAYEE, BEFORE, folder] = process.argv.slice(2)
const env = { FORK_URL, TRANSFER, TOKEN, PAYEE, BEFORE, FOUNDRY_OUT: `${folder}/out`, FOUNDRY_CACHE_PATH: `${folder}/cache`, FOUNDRY_NO_STORAGE_CACHING: 'true' }
console.log(await run(foundry('cast'), ['run', TRANSFER, '--rpc-url', FORK_URL], env))
console.log(await run(foundry('forge'), ['test', '--match-path', 'contracts/Replay.t.sol'], env))
