#!/usr/bin/env bash
# Builds a release into dist/: static binaries for Linux on amd64 and arm64, the source, and their checksums.
#
#   git tag v0.2.0 && scripts/release.sh v0.2.0
#
# It needs Go and a C compiler for each architecture. On Debian or Ubuntu on amd64:
#   apt-get install gcc libc6-dev gcc-aarch64-linux-gnu libc6-dev-arm64-cross
# ARCHITECTURES names fewer, such as "amd64".
set -euo pipefail
cd "$(dirname "$0")/.."

fail() { echo "release: $*" >&2; exit 1; }

version=${1:-}
[[ $version =~ ^v[0-9]+\.[0-9]+\.[0-9]+(-[0-9A-Za-z.]+)?$ ]] || fail "usage: scripts/release.sh vMAJOR.MINOR.PATCH[-SUFFIX]"
read -r _ newest _ < <(grep -m1 '^## ' CHANGELOG.md)
[ "$newest" = "${version%%-*}" ] || fail "the first section of CHANGELOG.md is \"$newest\", so this commit is not $version"
[ "$(git rev-parse -q --verify "refs/tags/$version^{commit}")" = "$(git rev-parse HEAD)" ] || fail "the tag $version must name this commit: git tag $version"
[ -z "$(git status --porcelain)" ] || fail "commit your changes first: a release must be made from its source"

# C checks a signature several times faster than Go, and a gateway checks one for each transaction.
declare -A compilers=([amd64]=x86_64-linux-gnu-gcc [arm64]=aarch64-linux-gnu-gcc)
architectures=${ARCHITECTURES:-amd64 arm64}
for architecture in $architectures; do
  command -v "${compilers[$architecture]}" >/dev/null || fail "${compilers[$architecture]} is missing: see the top of this script"
done

out=dist/$version package=weft.dev/weft/internal/platform/release commit=$(git rev-parse --short=12 HEAD)
rm -rf "$out"
mkdir -p "$out"
for architecture in $architectures; do
  CGO_ENABLED=1 GOOS=linux GOARCH=$architecture CC=${compilers[$architecture]} \
    go build -trimpath -tags netgo,osusergo -o "$out/weft-$version-linux-$architecture" \
    -ldflags "-s -linkmode external -extldflags -static -X $package.version=$version -X $package.releaseCommit=$commit" ./cmd/weft
done
# The libraries under the LGPL may be passed on in a static binary only with the means to link it again.
git archive --prefix "weft-$version/" -o "$out/weft-$version-source.tar.gz" HEAD
(cd "$out" && sha256sum weft-* >SHA256SUMS && cat SHA256SUMS)
