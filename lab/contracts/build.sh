#!/bin/sh
# Compiles the contracts into artifacts/. Needs Node.js; fetches solc from npm into a temporary folder.
set -eu
cd "$(dirname "$0")"
tools=$(mktemp -d)
trap 'rm -rf "$tools"' EXIT
npm install --silent --prefix "$tools" solc@0.8.39
NODE_PATH="$tools/node_modules" node compile.cjs
