# F176: a closed terminal left root's files in a node's directory

Suspected by an independent, model-run test of the operator's tools, and reproduced on real processes. After SIGHUP during a `drain` as root, a file still belonged to root, which keeps the service from starting.

**Cause.** The fix of F74 restores the owner when the directory is closed. Only SIGINT and SIGTERM led there.

**Fix.** SIGHUP cancels every command like those, unless it is ignored, as under `nohup`. A second one does not end the process, because both the kernel and the shell can send it. `drain` also catches SIGPIPE, which follows if its log goes to a pipe whose reader the hangup has ended.

**Cost.** None.

**Test.** `TestHangupDuringDrainLeavesFilesToTheirOwner`.
