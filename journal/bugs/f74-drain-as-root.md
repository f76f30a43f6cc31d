# F74: `drain` as root left a node unable to start

Found by an independent, model-run test of the operator's tools.

- **Symptom.** Root drained a service's directory. The service then exited with "open .../radius: permission denied".
- **Cause.** The files that `drain` replaced belonged to root, with mode 0600.
- **Fix.** When root closes a data directory whose directory and lock file belong to another user, root's files in it go to that user. This covers every role.
  Switching to that user was rejected: systemd keeps a `DynamicUser` directory below `/var/lib/private`, which only root can enter.
  A second test found that a linked `records/` was missed. Links at the top are now followed, if that user owns the target directory.
- **Limit.** A command that is killed restores nothing. Running it again does.
- **Test.** `TestRootLeavesFilesToOwnerOfDirectory`, which needs root.
- **Cost.** A command that root runs lists the directory once more when it ends.
