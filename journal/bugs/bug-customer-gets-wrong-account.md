# A customer got a second account, or somebody's funded one

Found by a model that tested imports and rehearsals.

## How it showed

With the same mixed-case address, or bank `010`, in the balances and the export, the payment came from a new, empty account. And a new customer
received the account of a balances row that had money and no name.

## Cause

Only the import normalized those names. A new customer took the account above the last named one.

## Fix

A look-up falls back to the canonical spelling, among the customers that earlier files introduced. Normalizing every name was rejected: it would
rewrite stored mappings, and merge `01/1` with `1/1` inside an ordinary export. In a network with individual opening balances, new customers skip the
funded accounts. That is read from the genesis, so it also covers existing networks.

A model that tested the fix showed that `1/23` in a later export still became the earlier `01/23`. Zeros are now ignored only before the nine
hexadecimal digits of that data set's accounts.

## Cost

A mapping that already has both spellings keeps both accounts.

## Test

`TestBalancesAndExportShareCustomersInEitherOrder` and `TestNewCustomerSkipsFundedAccountWithoutName`.
