#!/usr/bin/env bash
# Runs the large tests, which .ci/run leaves out: the race detector, and the slow tests that want four or eight cores to themselves.
# They need 32 cores to end in half an hour, and neither npm nor Chromium. The arguments go to scripts/slow.sh.
set -euo pipefail
cd "$(dirname "$0")/.."

exec scripts/slow.sh -part large -stage "32 scripts/race.sh" "$@"
