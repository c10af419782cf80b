# The account panel disagreed with `statement`, and stopped following

Found by a model that used the dashboard in a browser.

**Symptom.** It showed `250` for 2.50 and no names, and a search for the customer `1042` opened the account with that index. A key replacement or a rejected opening looked like a payment to oneself. After 100 rows, no new transfer appeared.

**Cause.** The dashboard did not read the customers, ignored `kind`, and always asked for the same page.

**Fix.** It finds accounts and formats amounts with the commands' code, and names each kind. A panel that has reached the head, or begins at a block, advances its cursor and keeps the latest 100 rows. It says so while it is behind, and starts again on a replaced chain.

**Cost.** The dashboard holds the customers' names in memory.

**Test.** `TestPanelsShowNamesUnitsAndKinds`, `TestAccountPanelFollowsPastAFullPageAndAReplacedChain` and `TestDashboardReadsAccountsAndAmountsLikeTheCommands`.
