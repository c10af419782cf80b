#!/usr/bin/env bash
# Builds one archive for each platform, and SHA256SUMS. An archive holds the binary (without cgo, so
# static on Linux), the shell completions and the repository's files. So the manual's links work, and another
# Go module can use the SDK from it.
#
# Usage: scripts/build-release.sh [OUTPUT_DIRECTORY]    (default: dist in the repository)
set -euo pipefail

repository=$(cd "$(dirname "$0")/.." && pwd)
mkdir -p "${1:-$repository/dist}"
output_directory=$(cd "${1:-$repository/dist}" && pwd)
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
cd "$repository"

build_binary() { CGO_ENABLED=0 go build -buildvcs=auto -trimpath -ldflags='-s -w' -o "$1" ./cmd/snownet; }

build_binary "$work_directory/native"
version=$("$work_directory/native" version | awk '{ gsub(/[()]/, "", $2); print $2 }')
mkdir "$work_directory/completions"
for shell in bash zsh fish; do
  "$work_directory/native" completion "$shell" >"$work_directory/completions/snownet.$shell"
done

archives=()
for platform in linux/amd64 linux/arm64 darwin/amd64 darwin/arm64; do
  name=snownet-$version-${platform/\//-}
  GOOS=${platform%/*} GOARCH=${platform#*/} build_binary "$work_directory/$name/snownet"
  git ls-files -z | tar -cf - --null -T - | tar -xf - -C "$work_directory/$name"
  cp -R "$work_directory/completions" "$work_directory/$name"
  tar -czf "$output_directory/$name.tar.gz" -C "$work_directory" "$name"
  rm -rf "${work_directory:?}/$name"
  archives+=("$name.tar.gz")
done

cd "$output_directory"
if command -v sha256sum >/dev/null; then sha256sum "${archives[@]}"; else shasum -a 256 "${archives[@]}"; fi | tee SHA256SUMS
