# The playbook left an old agent running, and the stall alert was late

Found by a model that followed earlier leads.

## How it showed

After a run that failed at registering the release, the next run exited 0 with the old agent still running. `SnownetChainStalled` did not fire for a
stall of 36 s.

## Cause

The failure dropped the pending restart, and the next run found no changed file. The alert added `for: 15s` to an offset of 30 s.

## Fix

The play has `force_handlers`. The alert compares with the height 15 s earlier, and has no `for`.

## Cost

The alert can also fire for a stall that is only a little longer than one scrape interval.

## Test

A check in `deploy/test-playbook.sh`, and the case `a stall of 30 s` in `deploy/alerts_test.yml`.
