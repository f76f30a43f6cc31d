# F195: commands replaced a link to the network file

Suspected by an independent, model-run test of the operator's tools, and then reproduced.

- **Symptom.** `network.json` was a symbolic link to the shipped file. A command that updates it exited 0, and left the shipped file without the new bootnodes or rotation.
- **Cause.** The atomic rename replaced the link.
- **Fix.** Network and rotation files are written at the link's target. Files of data directories are not, because root would then follow another user's link.
- **Test.** `TestSaveUpdatesTargetOfSymbolicLink`.
- **Cost.** The target's directory must be writable.
