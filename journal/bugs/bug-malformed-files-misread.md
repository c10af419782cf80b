# Cut-off, concatenated and mislabeled files were misread

Found by a model that tested the clients and connectors.

## How it showed

An export that ended inside its last amount paid 12.00 for 1,250.00. A second header in another column order, which a filter dropped, reversed every
later payment. `--encoding utf-8` on Latin-1 merged Müller and Möller. A balances file with `account_id` funded accounts by row order, and `1,500.00`
beside an index became 1,500 minor units.

## Cause

Short rows were always accepted, and only an identical header was recognized. The decoder's U+FFFD is valid UTF-8. Unknown columns of a balances file
were ignored, and so was a fraction of zeros.

## Fix

Each is refused with its cause: a last row without a line end that is shorter than all others, a row that has the required columns' names, a name with
U+FFFD, an unknown column where rows are numbered by order, and minor units that end in `.00`.

## Cost

Such files need an edit. A cut inside the last field of the last column leaves no evidence, and is not detected.

## Test

`TestMalformedFilesAreRefused`.
