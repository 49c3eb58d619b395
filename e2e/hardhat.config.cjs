require('@nomicfoundation/hardhat-ignition')
const { subtask } = require('hardhat/config')
const { TASK_COMPILE_SOLIDITY_GET_SOLC_BUILD } = require('hardhat/builtin-tasks/task-names')

// npm's solc, so that nothing is downloaded.
subtask(TASK_COMPILE_SOLIDITY_GET_SOLC_BUILD, async ({ solcVersion }) => ({
  compilerPath: require.resolve('solc/soljson.js'),
  isSolcJs: true,
  version: solcVersion,
  longVersion: require('solc').version(),
}))

const { RPC_URL, PRIVATE_KEY } = process.env

module.exports = {
  solidity: { version: '0.8.28', settings: { evmVersion: 'cancun', optimizer: { enabled: true } } },
  paths: { artifacts: 'build/hardhat', cache: 'build/hardhat-cache' },
  networks: RPC_URL ? { target: { url: RPC_URL, accounts: [PRIVATE_KEY] } } : {},
}
