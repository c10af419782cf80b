# A generated chain spent the clients' money and nonces

Found by a model that tested storage and the operator's tools.

## How it showed

After `generate --client-accounts 1000-1099`, all 100 balances had changed, and each client's first payment was rejected with `nonce_conflict`.

## Cause

The generator drew senders and receivers from all accounts.

## Fix

It draws from the accounts that are not client accounts, which also spares a scenario's conformance accounts. A network without client accounts gets
the same chain as before.

## Cost

None.

## Test

`TestChainLeavesClientAccountsUntouched` and `TestNetworkWithOnlyClientAccountsGetsNoChain`.
