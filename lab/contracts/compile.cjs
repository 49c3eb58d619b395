// Writes artifacts/NAME.json for every contract that has code. Run it through build.sh.
const fs = require("node:fs");
const solc = require("solc");

const files = fs.readdirSync(".").filter((file) => file.endsWith(".sol"));
const input = {
  language: "Solidity",
  sources: Object.fromEntries(files.map((file) => [file, { content: fs.readFileSync(file, "utf8") }])),
  settings: {
    evmVersion: "osaka",
    viaIR: true,
    optimizer: { enabled: true, runs: 1000 },
    metadata: { appendCBOR: false },
    outputSelection: { "*": { "*": ["abi", "evm.bytecode.object"] } },
  },
};
const { errors = [], contracts } = JSON.parse(solc.compile(JSON.stringify(input)));
for (const error of errors) console.error(error.formattedMessage);
if (errors.some((error) => error.severity === "error")) process.exit(1);

fs.rmSync("artifacts", { recursive: true, force: true });
fs.mkdirSync("artifacts");
for (const [name, { abi, evm }] of Object.values(contracts).flatMap(Object.entries)) {
  if (evm.bytecode.object === "") continue;
  fs.writeFileSync(`artifacts/${name}.json`, JSON.stringify({ abi, bytecode: evm.bytecode.object }) + "\n");
}
