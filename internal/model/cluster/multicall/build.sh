#!/usr/bin/env bash
# Compiles Multicall3.sol into Multicall3.hex, its deployed code. Needs npm and jq.
set -euo pipefail
cd "$(dirname "$0")"
jq -Rs '{language: "Solidity", sources: {"Multicall3.sol": {content: .}}, settings: {
    optimizer: {enabled: true, runs: 1000000}, metadata: {appendCBOR: false},
    outputSelection: {"*": {"*": ["evm.deployedBytecode.object"]}}}}' Multicall3.sol |
  npx --yes solc@0.8.30 --standard-json | grep '^{' |
  jq -er '.contracts["Multicall3.sol"].Multicall3.evm.deployedBytecode.object' >Multicall3.hex
