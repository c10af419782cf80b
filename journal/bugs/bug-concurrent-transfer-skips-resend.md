# A `transfer` overtook the pending payments that another command was resending

Found by a model that tested payments. Release 2 has it too.

**Symptom.** A replay left payments pending, and eight `transfer` commands then started together. Seven spent the balance first, so those payments were rejected. They also used nonce 2^32, which keeps generated loads off their accounts.

**Cause.** The resending command locked the abandoned lease as its holder had, so the others took it for a running load, beside which a transfer may begin.

**Fix.** A takeover keeps a shared lock, and a holder an exclusive one. A transfer waits for a load's lease that has only a shared lock. Commands of release 2 still see both as locked.

**Cost.** Such a transfer waits for the resend, also while the resending command is suspended.

**Test.** `TestTransferWaitsWhileAnotherCommandResendsAnEndedLoad`.
