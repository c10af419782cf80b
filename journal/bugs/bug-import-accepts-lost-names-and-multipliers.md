# An import accepted lost names and multipliers

**Found by** a tester (a model). `50 CTS` and `5 THS` were read as amounts in those currencies, and the header `Amount (T€)` lost its multiplier. The names `??` and `#N/A`, which a spreadsheet writes for others, merged customers.

**Cause.** Any three letters count as a currency, so that `BTC` works, and only a list excludes some. Headers were searched for minor units but not for multipliers.

**Fix.** The list has three more entries, a header with a multiplier is refused, and so is a name that is a formula's error or has only question marks. A second tester found nine more forms, such as `EURm`, `cents` and `#SPILL!`, which are refused too. These remain lists: an unknown three-letter multiplier still becomes the network's currency, and then no amount in another one can join it.

**Tests.** `TestUncertainValuesAreRefused` and `TestHeaderWithAMultiplierIsRefused`.
