# Six errors of the system test that failed one seed each

Found by the [system test](../system-test.md), mostly in new seeds.

| Seed | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| 41754 | An action wrote a control file on a removed host | `findProcess` returned a superseded copy, which had started last | It prefers a live process |
| 41875 | A node found its own mark locked | A simulated pause deferred the release of a lock, but not the next acquisition | `TestPausedProcessTakesALockThatItHasReleased` |
| 41948 | The remedies never removed a damaged label | Labels had gained a checksum, with a new error text | The remedies match both texts |
| 632 | Every node restarted at height 0 | All had diverged on a faulty release. The rollback asked for `--force`, and the remedies ran `restart --resync --force` on all nodes instead | They force the rollback first |
| 142 | No answer for 30 s, and no connection | Every node that the Pool knew moved to a new address. The only other had joined 5 s before, and a Pool looks for nodes every 10 s | The clients then get the new addresses, as when all hosts move |
| 42227 | `drain n4`: "there is no node" | Another operator had added n4, whose directory was then unmounted | An operator who lists the node drains it |

The last two are also limits of the product, which remain. Their corrections narrow a check, so each has an expected failure.

- `TestPoolFindsANewNodeAfterAllKnownNodesHaveMoved`: a Pool that loses every address that it knows cannot find a node that joined in the last 10 s.
- `TestDrainOfANodeOnADeadHostThatAnotherDirectoryHasAdded`: a directory learns of nodes from their hosts and the roster, so it cannot drain an evicted node that it has never seen. The directory that added the node can.

Seed 99 failed once for another race of the test. A running node stops about a second after its label is deleted, and the remedies had ended by then. The action now waits for that check.
