# `ledger export` needed the archive's agent

Found by a model that tested clients and guards.

## How it showed

With that agent stopped and the archive serving, the export said that no node stores block 1.

## Cause

The search for a block used only the agents' reports, and only each node's newest range.

## Fix

Without a holder, it asks the nodes of silent hosts directly, archives first. It uses every stored range, and its error names the silent hosts.

## Cost

Up to 2 s more before that error.

## Test

`TestBlocksAreReadFromANodeWhoseAgentIsStopped` and `TestBlocksBelowAGapHaveAHolder` in `internal/operator/ledgerclient`.
