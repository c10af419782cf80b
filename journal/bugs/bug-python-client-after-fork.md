# After a fork, Python payouts got each other's results

Found by a model that tried bugs from other projects' public reports on release 4.

**Symptom.** Four workers were forked after their `Client` had read the genesis hash. Up to 30 of 160 payouts got another payout's result: some were `accepted` but unpaid, and some `rejected` but paid.

**Cause.** The workers inherited the pooled socket, and no SDK compared an answer with its request.

**Fix.** Each process ID has its own connections and locks. All three SDKs check a result's `id`, an account's `index`, a page's account and first height, and that an answer is not below the request's position. A `Pool` checks the ID of each outcome.

**Cost.** A `Pool` parses one ID for each answer, which is not measured.

**Test.** `test_forked_process_opens_its_own_connection`, and the faults "another's answer", "another page" and "an outdated answer" in `sdk/faults_test.go`.
