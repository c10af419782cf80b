# A change to accounts.bin reached running nodes

Found by a model that reviewed safety, and reproduced by one that recorded clients' histories.

## How it showed

After one public key was overwritten in the file, all nodes accepted a transfer that another account's key had signed. A truncation, with which `cp`
begins, killed them with SIGBUS.

## Cause

The nodes mapped the file, and checked its hash only at their start.

## Fix

A node copies the file into anonymous read-only memory, and checks the hash of the copy. A private mapping of the file would not do: pages that were
never written still follow the file, and a truncation removes even the others.

## Cost

The nodes of a machine no longer share that memory. It is 40 bytes an account for each node: 4 MB with 100,000 accounts, and 40 MB with a million.

## Test

`TestLoadedAccountsIgnoreChangesToTheirFile`.

The nodes now share a sealed copy (journal/shared-keys.md), which is as immune and has no such cost.
