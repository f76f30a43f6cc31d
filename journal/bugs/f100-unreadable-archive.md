# F100: export set aside an archive that it could not read

Found by an independent, model-run test of the operator's tools.

- **Symptom.** After `EIO` or `EACCES`, an intact archive was renamed to `*.corrupt`, and replaced by one that could be shorter.
- **Cause.** Every error of verification counted as corruption.
- **Fix.** An error of the file system, or a block of an unknown fork, stops the export and leaves the file as it is.
- **Test.** `TestUnreadableArchiveIsNotTreatedAsCorrupt`.
- **Cost.** An export stops at an unreadable archive, until the operator makes it readable or removes it.
