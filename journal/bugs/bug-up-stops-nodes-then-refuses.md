# `up --to-release` stopped every node, and then refused to start them

Found by a model that tested the check that protects history in a rollback.

## How it showed

The network stayed down until a plain `up`: in an upgrade behind agents of release 2, and in a rollback beside a dead archive host.

## Cause

The check ran before the stop and again before the start. Only running nodes had supplied its evidence.

## Fix

The second check covers only the nodes that were not running at the first.

Two refusals of that check remain, and we have tried no fix. An agent of release 2 cannot say whether a release prunes, so every change counts as a
rollback. And `recover` checks before it promotes a successor to a lost archive node.

## Cost

None.

## Test

`TestUpDoesNotRefuseNodesThatItHasCheckedAndStopped`. `TestUpgradeBehindAnOlderAgentIsNotTakenForARollback` and
`TestSurvivorsOfALostArchiveMayRecoverOnAnOlderRelease` are expected failures.
