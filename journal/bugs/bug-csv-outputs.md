# Outputs replaced links, widened modes, kept formulas and outlived a failed import

Found by models that tested imports and followed earlier leads.

## How it showed

`ledger export` replaced a symbolic link and turned mode 0600 into 0644. The name `a;=1+1;` became a formula under the delimiter `;`. An import that
could not write its trace had already replaced the balances and `customers.json`.

## Cause

The rename ignored the old file. Only the first character of a text was escaped. The two inner files were committed before the trace was flushed.

## Fix

The output follows a link and starts from the old mode. A formula character also gets an apostrophe after a semicolon, tab or line end. All three
files of an import are on disk before the first rename.

## Cost

Other programs see the further apostrophes. A crash between the three renames can still leave new files beside an old one; running the import again
repairs that.

## Test

`TestReplaceFileFollowsLinkAndKeepsFilePrivate`, `TestEscapedTextHasNoFormulaUnderAnotherDelimiter` and
`TestImportThatCannotWriteItsTraceChangesNoFile`.
