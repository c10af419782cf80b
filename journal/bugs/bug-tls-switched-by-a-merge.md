# A TLS network returned to plain HTTP

Models that tested release 4 found the first five, and the model that fixed them found the sixth.

**Symptom.** Nodes served without TLS or a token after:

1. `credential sync` in an owner's directory that had issued a credential offline.
2. A failed `up --api-tls=false` from an empty directory, beside a running network.
3. An issued operator's `up --api-tls`, which exited 0.
4. `add` on a host that had missed the switch, or that host's boot.
5. `restore` on one machine.
6. The procedure for a lost `operator.json`.

**Cause.** A merge took the TLS setting from the policy with the highest version. `up` applied the flag before any check, and compared it with the directory's own copy. Only an owner's command updated a host. Neither a backup nor new credentials knew the setting.

**Fix.** The setting has its own counter, which both the merge and the hosts check. `SwitchAPITLS` alone changes it, after the checks of `up`. `up` then compares each node's scheme. Agents fetch the signed policy from each other, and a command places no node on a host that cannot. A backup records the setting, and `up` gives it to new credentials. See [the design](../access-on-purpose.md).

**Cost.** An agent starts its nodes up to 1 s later if the hosts that it asks are silent, and makes one request every 5 s. The policy and the manifest have new fields, which release 4 ignores. A backup of release 4 lacks the setting, so its restore under new credentials needs `--api-tls`, unless a later backup at its location has the setting.

**Tests.** `TestAccessSeeds`, `TestMergeKeepsTheLatestTLSSetting`, `TestSyncOfAnOutdatedOwnerKeepsTLS`, `TestOnlyAnOwnerWithTheStoppedNetworkSwitchesTLS`, `TestHostThatMissedChangesFetchesThemBeforeItsNodeServes`, `TestIssuedOperatorAddsNodesOnlyToCurrentHosts`, `TestRestoreOnOneMachineKeepsTLS`, `TestBackupOfRelease4GetsTLSFromALaterBackup` and `TestNewCredentialsAfterALostOperatorFileKeepTLS`.
