// Fetches the protocols from npm, compiles the contracts in this folder, and writes all their bytecode to bytecode.json.
// bytecode.go runs it in a temporary copy of the folder.
const { execFile } = require("node:child_process");
const fs = require("node:fs");
const path = require("node:path");
const run = require("node:util").promisify(execFile);

const compiler = "solc@0.8.39";

// Each package's version, and the contracts to take from it as their authors compiled them.
// Where a package has several files of one name, the end of the path says which.
const packages = {
  "@openzeppelin/contracts": ["5.4.0", "ERC1967Proxy TransparentUpgradeableProxy UpgradeableBeacon BeaconProxy"],
  "@openzeppelin/contracts-upgradeable": ["5.4.0", ""],
  "@uniswap/v2-core": ["1.0.1", "UniswapV2Factory UniswapV2Pair"],
  "@uniswap/v2-periphery": ["1.1.0-beta.0", "UniswapV2Router02"],
  "@uniswap/v3-core": ["1.0.1", "UniswapV3Factory UniswapV3Pool"],
  "@uniswap/v3-periphery": ["1.4.4", "SwapRouter NonfungiblePositionManager"],
  "@safe-global/safe-contracts": ["1.4.1", "SafeL2 SafeProxy SafeProxyFactory MultiSendCallOnly"],
  "@account-abstraction/contracts": ["0.7.0", "EntryPoint SimpleAccount VerifyingPaymaster"],
  "@aave/core-v3": [
    "1.19.3",
    `PoolAddressesProvider ACLManager Pool PoolConfigurator AaveOracle DefaultReserveInterestRateStrategy
     AToken StableDebtToken VariableDebtToken
     BorrowLogic BridgeLogic ConfiguratorLogic EModeLogic FlashLoanLogic LiquidationLogic PoolLogic SupplyLogic`,
  ],
  "@balancer-labs/v2-deployments": [
    "3.2.0",
    `artifact/Authorizer artifact/Vault 20210624-stable-pool/artifact/StablePoolFactory
     20210418-weighted-pool/artifact/WeightedPoolFactory 20210418-weighted-pool/artifact/WeightedPool2TokensFactory`,
  ],
  "@opensea/seaport-js": ["4.3.0", "Seaport LocalConduitController Conduit"],
};

// take unpacks one package without its dependencies, and returns its contracts.
// One that has no file of its own comes from the compiler's output, which Hardhat keeps beside the others.
async function take([name, [version, wanted]]) {
  const { stdout } = await run("npm", ["pack", "--silent", "--ignore-scripts", `${name}@${version}`]);
  fs.mkdirSync(name, { recursive: true });
  await run("tar", ["xzf", stdout.trim(), "-C", name, "--strip-components=1"]);
  const files = (await run("find", [name, "-name", "*.json"])).stdout.split("\n").sort();
  return (wanted.match(/\S+/g) ?? []).map((contract) => {
    const file = files.find((file) => file.endsWith(`/${contract}.json`));
    if (!file) return contractsIn(readJSON(files.find((file) => file.endsWith(".output.json"))).output).find(([name]) => name === contract);
    const { abi, bytecode, linkReferences } = readJSON(file);
    return [path.basename(contract), { abi, bytecode, libraries: Object.assign({}, ...Object.values(linkReferences ?? {})) }];
  });
}

const readJSON = (file) => JSON.parse(fs.readFileSync(file, "utf8"));

// contractsIn lists the contracts in the compiler's output.
const contractsIn = ({ contracts }) =>
  Object.values(contracts)
    .flatMap(Object.entries)
    .map(([name, { abi, evm }]) => [name, { abi, bytecode: evm.bytecode.object }]);

function compile() {
  const files = fs.readdirSync(".").filter((file) => file.endsWith(".sol"));
  const read = (file) => fs.readFileSync(file, "utf8");
  const input = {
    language: "Solidity",
    sources: Object.fromEntries(files.map((file) => [file, { content: read(file) }])),
    settings: {
      evmVersion: "cancun",
      optimizer: { enabled: true, runs: 1000 },
      outputSelection: Object.fromEntries(files.map((file) => [file, { "*": ["abi", "evm.bytecode.object"] }])),
    },
  };
  const output = require("solc").compile(JSON.stringify(input), { import: (file) => ({ contents: read(file) }) });
  const { errors = [], contracts } = JSON.parse(output);
  const failures = errors.filter((error) => error.severity === "error");
  if (failures.length > 0) throw new Error(failures.map((error) => error.formattedMessage).join("\n"));
  return contractsIn({ contracts });
}

async function main() {
  const installed = run("npm", ["install", "--silent", "--ignore-scripts", "--prefix", ".", compiler]);
  const [, ...fetched] = await Promise.all([installed, ...Object.entries(packages).map(take)]);
  fs.writeFileSync("bytecode.json", JSON.stringify(Object.fromEntries([...fetched.flat(), ...compile()])));
}

main().catch((error) => {
  console.error(error.message);
  process.exit(1);
});
