# A slow proposer that was alone in its site kept its term

Found by a model that tested the core. With five validators in one site and the proposer in another, transfers took up to 6.2 s.

**Cause.** A backup took its timeouts, and its own connectivity, from other sites' answers alone. The slow proposer was all of those.

**Fix.** Where other sites hold at most three fifths of the roster, a round trip counts for at most twice that within which four fifths of the validators answer, or 200 ms. Local answers prove connectivity if the local site is a quorum. We did not weigh all validators alike, since a healthy lone site would then fail its probes at 100 ms.

**Cost.** Sites with at most a fifth of the validators and a round trip of over about 500 ms count as sick when they propose.

**Tests.** `TestSlowProposerAloneInItsSiteIsReplaced`, `TestOnlyMoreThanAFifthOfTheValidatorsCanRaiseTheRoundTripLimit`.
