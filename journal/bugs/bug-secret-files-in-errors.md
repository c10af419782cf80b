# An error printed the account seed, and a readable key file was accepted

A model that tested release 4's access control found it.

**Symptom.** `attach account-seed` printed the seed, and a truncated `operator.json` its keys. `--key-file` accepted mode 0644. An unwritable `--output` used up a credential's name.

**Cause.** The error for a hosts file quoted its line, and 64 hexadecimal digits passed as a host name. The key file's reader checked no mode. `issue` recorded the grant before it tried the path.

**Fix.** The error gives only the line's number, and a name must fit DNS labels. The key file gets the check of other secrets. `issue` tries the path first.

**Cost.** A key file that others can read needs `chmod 600`.

**Tests.** `TestErrorForASecretFileInPlaceOfAHostsFileHasNoSecret`, `TestKeyFileMustBePrivate` and `TestUnwritableOutputDoesNotUseUpAName`.
