import { execFile, spawn } from 'node:child_process'
import { readFileSync } from 'node:fs'
import { createInterface } from 'node:readline'
import { fileURLToPath } from 'node:url'
import { promisify } from 'node:util'

export const root = fileURLToPath(new URL('..', import.meta.url))

export const readJSON = (path) => JSON.parse(readFileSync(root + path))

// The path of forge, cast or anvil itself: npm's wrapper loses the exit status.
export const foundry = (tool) =>
  `${root}node_modules/@foundry-rs/${tool}-${process.platform}-${process.arch.replace('x64', 'amd64')}/bin/${tool}`

export async function run(command, args, env = {}) {
  const { stdout } = await promisify(execFile)(command, args, { cwd: root, env: { ...process.env, ...env }, timeout: 100_000 })
  return stdout.trim()
}

// anvil on a free port, once it listens. The caller kills it.
export function startAnvil(args) {
  const anvil = spawn(foundry('anvil'), ['--port', '0', ...args], { stdio: ['ignore', 'pipe', 'inherit'] })
  return new Promise((resolve, reject) => {
    anvil.on('exit', (status) => reject(new Error(`anvil ended with status ${status}`)))
    createInterface(anvil.stdout).on('line', (line) => line.startsWith('Listening on') && resolve({ anvil, url: `http://${line.split(' ').pop()}` }))
  })
}

export const hardhat = (args, env) => run(`${root}node_modules/.bin/hardhat`, args, env)

// A contract as forge built it.
export function built(name, file = name, folder = 'out') {
  const { abi, bytecode } = readJSON(`build/${folder}/${file}.sol/${name}.json`)
  return { abi, bytecode: bytecode.object }
}

// A contract as Uniswap published it.
export function uniswap(pack, name) {
  const { abi, bytecode } = readJSON(`node_modules/@uniswap/v2-${pack}/build/${name}.json`)
  return { abi, bytecode: `0x${bytecode}` }
}

export async function rpc(url, method, ...params) {
  const body = JSON.stringify({ jsonrpc: '2.0', id: 1, method, params })
  const reply = await fetch(url, { method: 'POST', headers: { 'content-type': 'application/json' }, body })
  const { result, error } = await reply.json()
  if (error) throw new Error(`${method}: ${error.message}`)
  return result
}

// What a receipt must have in common on two chains.
export const essence = ({ status, gasUsed, contractAddress, logs }) => ({
  status,
  gasUsed,
  contractAddress,
  logs: logs.map(({ address, topics, data }) => ({ address, topics, data })),
})

// The failure of something that has to fail.
export const failure = (promise) =>
  promise.then(
    () => Promise.reject(new Error('it did not fail')),
    (error) => error,
  )
