#!/usr/bin/env bash
# Rebuilds internal/verify/e2e/testdata/releaseNUMBER-source.tar.gz from COMMIT, the commit of that release.
#
# The rollback tests build the release from this archive, so they need no Git history. It has no tests and no docs.
set -euo pipefail
release=release${1:?usage: store-source.sh NUMBER COMMIT}
commit=${2:?usage: store-source.sh NUMBER COMMIT}
cd "$(dirname "$0")/.."
git rev-parse --verify "$commit^{commit}" >/dev/null
git archive -9 --output "internal/verify/e2e/testdata/$release-source.tar.gz" "$commit" -- go.mod go.sum client cmd internal ':!*_test.go' ':!*/testdata/*'
