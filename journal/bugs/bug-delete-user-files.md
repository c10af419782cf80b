# `down --delete` deleted the user's files

Found by a model that tested the operator's tools.

**Symptom.** With `--dir .` in a project, the user's own files in `snapshots/`, `releases/`, `genesis/` and `leases/` were gone after `down --delete`.

**Cause.** Those directories, and `nodes/`, were removed whole.

**Fix.** Only entries with the names that snownet gives are deleted, and then each directory if it is empty. A binary counts as a release if it has the metadata file
that `release add` writes. Refusing such a directory at creation would not have been enough, because files also arrive later, as from `snapshot save`. Creation
had a related flaw: it replaced a `settings.json`, `operator.json`, genesis file or `releases/default` that was already there. It now refuses.

**Cost.** A release that release 1's tool added, other than `default`, has no metadata and is left behind.

**Tests.** `TestDeleteKeepsTheUsersFilesInTheNetworksSubdirectories` and `TestCreationReplacesNoFileOfTheUser` in `internal/operator/cluster`.
