# `restore` dropped TLS if release 4 wrote the highest backup

Found by a model that tested [the first fix](bug-tls-switched-by-a-merge.md).

**Symptom.** This release had added a backup of a TLS network, and release 4 a higher one. The restored network served plain HTTP.

**Cause.** `restore` looked for the setting only in the chosen backup and in the highest. A resumed restore looked only in the chosen one.

**Fix.** It takes the setting from the highest backup that has it.

**Cost.** At a location that only release 4 has written, `restore` reads every manifest.

**Test.** `TestBackupOfRelease4GetsTLSFromALaterBackup`.
