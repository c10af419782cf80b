# A member that received nothing kept restarted nodes from voting

Found by two models, which tested consensus and the clients' history.

**How it showed.** One of six validators could send but not receive. Each node that restarted afterwards stayed `catching_up`, and the second restart stopped the chain with five nodes connected.

**Cause.** Below ten members, the disk gate waited for an answer from every unsuspected member. A heartbeat, even a relayed one, keeps a member unsuspected, and says nothing about whether it can answer.
The same heartbeat kept that member eligible for roles, confirmed for roster changes, and safe from eviction.

**Fix.** Once a quorum has answered, the gate waits at most 2 s for the rest, which is what an entirely silent member already cost. A late answer that exposes the disk still stops the node's votes.
A node that has had no answer for 1.2 s also keeps its heartbeat still.

**A mistake on the way.** With its heartbeat still, an isolated node suspected itself and reported "0 of 2 validators are reachable". It now stays live in its own table.

**Cost.** A restart beside a cut link takes 2 s. A member that receives nothing is now evicted after the timeout, like a silent one.

**Test.** `TestRestartedNodesVoteAlthoughALiveMemberCannotAnswerThem` in the simulator.
