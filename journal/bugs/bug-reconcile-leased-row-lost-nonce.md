# `reconcile` called a row pending that could never be paid

A model suspected it from the code, and another reproduced it on real processes.

**Symptom.** A replay left a row pending, and another client then used its nonce. `reconcile` still said that the next command sends the row again, and not to pay it anew.

**Cause.** It checked that the nonce was unused only for rows that no local lease listed.

**Fix.** It checks that for leased rows too, so the row is `absent`. The same run showed the advice `--height 0` for a file without answers. That means the accepted height, so it is no longer printed.

**Cost.** None.

**Test.** `TestReconcileCallsALeasedRowAbsentOnceItsNonceIsUsed`.
