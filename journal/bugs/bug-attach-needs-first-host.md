# `attach` failed on the first host's damaged accounts

- **Found by** a model that tested the operator's tools under disk faults.
- **Symptom.** `attach` failed if `accounts.bin` was damaged on the first host, and did not name that host.
- **Cause.** `downloadGenesis` tried one host.
- **Fix.** It tries each host in turn, and names those that fail.
- **Test.** `TestAttachSkipsAHostWithDamagedAccounts`.
