# Statements, status and traces had no budget

Found by a model that tested release 4 at its limits.

**Symptom.** 500 followers of a busy account, 4,000 connections that repeated `GET /v1/status`, or 2,000 that read traces made a node `catching_up`, and other accounts' transfers took up to 24.6 s.
1,000 statement streams that were not read took 600 MiB, three times the node's cap.

**Cause.** Those answers were built and encoded outside every CPU budget, so consensus was one runnable goroutine among thousands. The limit on streams counted them, and not their pages.

**Fix.** A statement's page and a trace are encoded in a turn of the budget for large reads, and at most eight traces are read at once. The status has a budget of its own, so that it waits for no
other read. Only 32 streams at a time hold a page of over 64 transfers. The others go on with small pages, so nobody waits or is evicted.

**Result.** One run of each script on three cores: no late transfer, the slowest 469 ms, and a peak of 143 MiB.

**Cost.** A stream's first page has at most 64 transfers. A ninth concurrent read of traces waits, and gets 429 after 2 s. A lone reader's speed was not timed.

**What was left.** Each stream still scanned each block by itself, which [a later fix](bug-statement-streams-fall-behind.md) ended.

**Tests.** `TestLargeReadsWaitForTheirCPUBudget`, `TestStatusHasACPUBudgetOfItsOwn` and `TestFewUnreadStatementStreamsHoldALargePage`.
