// Runs examples/bridge between the given gateway and a new anvil.
import { foundry, run, startAnvil } from './tools/tools.js'

await run(foundry('forge'), ['build'], { FOUNDRY_PROFILE: 'bridge' })
const { anvil, url } = await startAnvil(['--chain-id', '1'])
try {
  console.log(await run('go', ['run', '../examples/bridge', '--rpc', process.argv[2], '--other', url]))
} finally {
  anvil.kill()
}
