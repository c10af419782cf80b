#!/usr/bin/env bash
# Rebuilds internal/verify/e2e/testdata/releaseNUMBER.tar.gz with BINARY, a build of that release.
#
# The archive holds a network that was killed under load and with undecided blocks, after snapshots and a
# join, and the answers that its clients had received. It leaves out the release's binary and the nodes' logs.
set -euo pipefail
release=release${1:?usage: store-network.sh NUMBER BINARY}
binary=$(realpath "${2:?usage: store-network.sh NUMBER BINARY}")
archive=$(realpath "$(dirname "$0")/../internal/verify/e2e/testdata")/$release.tar.gz
root=/tmp/snownet-$release
mkdir "$root"
run_snownet() { "$binary" --dir "$root/network" "$@"; }
trap 'run_snownet down; rm -rf "$root"' EXIT

run_snownet up --nodes 3 --accounts 200 --depth 8 --snapshot-interval 24
run_snownet replay --rate 40 --duration 3s --double-spend 0.1 --results "$root/answers-1.csv"
run_snownet add --count 1
run_snownet replay --rate 40 --duration 4s --double-spend 0.1 --results "$root/answers-2.csv"
# Two of four validators are no quorum, so the blocks that they go on to propose stay undecided.
run_snownet replay --rate 40 --duration 3s --drain-timeout 1s --results "$root/answers-3.csv" &
sleep 1.5
run_snownet fault pause n2 n3
sleep 0.5
run_snownet status --json >"$root/status.json" || true
run_snownet fault kill --all
wait || true
grep -Eq '"undecided_blocks": [1-9]' "$root/status.json"

tar -C "$root" --owner=0 --group=0 --sort=name --exclude=releases --exclude=node.log --exclude='output.log*' --exclude='.*.spare' \
  -cf - network answers-1.csv answers-2.csv answers-3.csv | gzip -9 >"$archive"
