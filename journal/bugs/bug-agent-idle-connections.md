# Idle connections kept an agent from restarting a validator

Found by a model that tested the documented guards.

## How it showed

With more silent connections than it had descriptors, the agent did not restart a killed validator, and logged over 4,000 lines.

## Cause

Its listener had no cap, a handshake could take 30 s, and each failed one was logged.

## Fix

Connections that have sent no request, which under mutual TLS includes all unauthenticated ones, get a quarter of the descriptors and at most 1,024. A
new one closes the oldest. The dashboard has the same cap. The agent logs one such error a second.

## Cost

A flood of over 1,024 connections within one handshake can close an operator's connection.

## Test

`TestOnlyOldestUnusedConnectionIsClosed`.
`TestAgentClosesTheOldestSilentConnectionAtItsLimit` was [added later](../regression-tests.md).
