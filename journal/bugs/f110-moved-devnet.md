# F110: `down` missed the processes of a renamed directory

Suspected by an independent, model-run test of the operator's tools, and then reproduced.

- **Symptom.** After `mv devnet devnet2`, `devnet down --dir devnet2` exited 0 and left all 26 processes running. With the old path it failed.
- **Cause.** Processes are recognized by the path in their `--data-dir`, and that path had to exist.
- **Fix.** The path in the manifest counts too, unless a group is still there, as after a copy. An absent path is accepted. `up` refuses a moved directory until its processes are stopped.
- **Test.** `TestDownStopsProcessesOfMovedDirectory`.
- **Cost.** `up` refuses a moved directory whose processes still run.
