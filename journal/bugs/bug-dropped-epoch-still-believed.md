# Some commands still believed a node in a dropped epoch

Found by a model that tested [the epoch filter](bug-answers-from-dropped-epoch.md).

| Symptom | Cause | Fix |
| --- | --- | --- |
| A directory with an answer in epoch 1 later believed epoch 0 | `answer_epoch` describes the recorded height: a read in a stall erased it, and a lower height never set it | `height.json` also has `serving_epoch` |
| `status` reported the dropped height and roster | `GetHead` ignored `InEarlierEpoch` | Such a node ranks like a diverged one |
| In a stall of release 2 nodes, exports, `explain` and `audit` read dropped blocks. They also ignored a partitioned archive node of the current epoch | Only probes read the epoch from a node's last block | They read it too |
| 43 of 2,500 exports in a second directory had dropped transfers | A probe loaded one node's epoch and stored another's | It sorts first, and the block reader loads the epoch itself |
| An agent of release 2 counted 1,000 rows as accepted, and 920 were paid | It ignores `min_epoch` | `--from-sites` omits the endpoints that are stalled in an earlier epoch |

A model that reviewed these fixes reproduced three more cases with nodes of release 2. In a stall, `status` reported height 169 instead of 73, since it read no epochs from blocks. In a directory that had not run `recover`, `audit` read none either, ignored a current archive node beside upgraded nodes, and checked only heights 377 to 506. Both now read them, whatever epoch the directory records. In such a directory, `explain` called a dropped transfer accepted while no other node answered, since it ignored the epochs in `height.json`. It now applies them.

**What is left.** That agent still believes a node that first answers during the replay: `older-agent-believes-dropped-epoch`. Omitting every silent node instead would lose the nodes that restart during a load.

**Cost.** While a node of release 1 or 2 is stalled, up to 65 block reads and 2 s for a status report, a look-up or a choice of block source. After a recovery, one status poll before `--from-sites`.

**Test.** `epoch_test.go` in `ledgerclient`, `inventory`, `explain` and `audit`, `status_epoch_test.go` in `cluster`, and `dropped_epoch_test.go` in `replay`.
