# F147: export deleted archives that also had a symbolic link

Found by an independent, model-run test of the operator's tools. 9774ee6 has it too.

- **Symptom.** Each archive had a link with the name that geth needs. A repeated export said "verified and kept", and left only dangling links.
- **Cause.** It compared paths, so it took a link's target for a duplicate.
- **Fix.** Two names that resolve to one path stop the export before any change.
- **Test.** `TestTargetOfSymbolicLinkIsNotDeletedAsDuplicate`.
- **Cost.** The operator removes such links, and renames with `--name`.
