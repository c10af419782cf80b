# `snapshot save` replaced a symbolic link

- **Found by** a model that tested the operator's tools with symbolic links.
- **Symptom.** `snapshot save LINK` replaced the link, and its target kept the old contents.
- **Cause.** The atomic write renames a new file onto the path.
- **Fix.** The command resolves the link first. It refuses a dangling link, and anything but a regular file.
- **Test.** `TestSnapshotSaveWritesThroughASymbolicLink`.
