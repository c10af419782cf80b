# `up` failed if an interrupted command had just signaled a node

Seen once by a model that tested the operator's tools. Killing `restart` while its node was exiting repeated it six times out of six.

**Symptom.** The next `up` exited 1, and left that node stopped.

**Cause.** `up` never starts a node that it has seen running, so that it does not undo a later stop. It also counted a process that was already exiting.

**Fix.** A node counts as running only if it answers, and does not report `draining`.

**Cost.** `up` may start a node again that is killed before its first answer.

**Test.** `TestUpStartsANodeThatWasExitingWhenItWasFirstObserved`.
