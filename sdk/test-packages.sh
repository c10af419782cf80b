#!/usr/bin/env bash
# Usage: sdk/test-packages.sh BINARY
# Installs the committed Python and TypeScript packages from this repository's git URL and from packages built here, and tests
# them against networks that BINARY runs, and with the Go tests of this directory. It needs Go, npm, and a $PYTHON with pip, setuptools, cryptography and httpx.
set -euo pipefail
SNOWNET_BINARY=$(realpath "$1")
repository=$(cd "$(dirname "$0")/.." && pwd)
export SNOWNET_BINARY SNOWNET_VECTORS=$repository/client/testdata/vectors.json PYTHONDONTWRITEBYTECODE=1
python=${PYTHON:-python3}
directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT
git clone -q "$repository" "$directory/source"
cd "$directory"

run_pip() { "$python" -m pip "$1" -q --no-build-isolation --no-deps --disable-pip-version-check "${@:2}"; }
run_npm() { npm --no-audit --no-fund --loglevel error "$@"; }

run_pip wheel --wheel-dir wheels ./source
run_pip install --root-user-action ignore --target python-from-wheel wheels/*.whl
run_pip install --root-user-action ignore --target python-from-git "git+file://$repository"
test -f python-from-wheel/snownet/py.typed
diff -r -x __pycache__ python-from-wheel/snownet python-from-git/snownet
PYTHONPATH=python-from-git "$python" -m unittest discover -s "$repository/sdk/python/tests"

(cd source && run_npm ci && run_npm pack --pack-destination ..)
mkdir node-from-archive node-from-git
echo '{"type": "module"}' | tee node-from-archive/package.json >node-from-git/package.json
(cd node-from-archive && run_npm install ../snownet-*.tgz)
cd node-from-git
run_npm install "git+file://$repository"
diff -r node_modules/snownet/sdk ../node-from-archive/node_modules/snownet/sdk
cp "$repository"/sdk/typescript/test/*.ts .
../source/node_modules/.bin/tsc --strict --target es2022 --module nodenext --skipLibCheck --typeRoots ../source/node_modules/@types --types node ./*.ts
node --test ./*.test.js

cd "$repository"
PYTHONPATH=$directory/python-from-git SNOWNET_PYTHON=$python SNOWNET_NODE_DRIVER=$directory/node-from-git/driver.js go test -count 1 ./sdk
