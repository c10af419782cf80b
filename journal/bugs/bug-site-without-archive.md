# A drain could leave a site without an archive node for good

Found by a model that ran random operator commands from two directories under load: one run ended with both archive nodes in one of its two sites.

**Symptom.** A site had a serving node and no archive node. No block was lost.

**Cause.** The run's log did not show the roles, but its seed gave which commands had drawn their target from the archive nodes. By that account, the
site's archive node was most likely drained just after a kill in that site and during churn. Two defects fit, and each repeats in a test:

1. Only a voter could succeed an archive node. If the site's other nodes were stopped, paused or joining at that moment, the role went to another site.
2. Later drains preferred the leaver's site even if it had another archive node, so the role never returned.

**Fix.** If the leaver's site is left without an archive node, the drain also promotes a node there that does not vote. That node backfills once it runs, and the drain does not wait for it.
A successor that is needed only for the archive count now comes from a site without an archive node.

**Cost.** After such a drain the network has one archive node more than `--archive` gave, until one in a site with two is drained. The drain of an archive node reads the inventory once more.

**Silent hosts.** A node cannot be promoted while its host is silent or has lost its files. If the site has no other, the drain records the promotion in `network.json`, and the next `up` in that directory applies it.
A site whose nodes are all being wiped, or that gets a node only later, needs `add --archive --site SITE`.

**Tests.** `TestDrainPromotesAStoppedNodeIfItsSiteHasNoVoter`, `TestDrainPrefersASiteWithoutAnArchive` and `TestSiteKeepsAnArchiveIfItsOtherHostIsUnreachableDuringTheDrain`.
