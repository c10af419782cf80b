# A generated load called the rejections of a correct fee wrong

Found by a model that tested rehearsals.

## How it showed

With a fee of 25, balances of 10,000 and 1,000 transfers/s for 20 s, `run` exited 1 with over 600 "wrong" answers. The
audit, which knew the fee, passed.

## Cause

The load predicts each outcome from lower bounds of the balances, and debits no fee from them.

## Fix

The load no longer judges an answer about funds from a block whose rule version is above 2. It counts them in a
warning, and the audit checks them against the stated fee. Other unexpected answers, and all answers from before the
activation, are judged as before.

Passing the fee to the load was rejected. `replay` has no statement of the fee, the load cannot know at which height a
planned row will execute, and a busy account that fees have emptied fails even with an amount of 0.

## Cost

Under your own rule version, only `audit --rules` finds a wrong rejection for funds. `run` always audits.

## Test

`TestGeneratedLoadCallsAFeeWrongOnlyUnderABuiltInRuleVersion` and `TestFeeExplainsNoAnswerBeforeItsActivationAndNoOtherRejection`.
