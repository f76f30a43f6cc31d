# F235: the manual's command for reviewing a rotation could publish it

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** `network rotate-signers` without `--data-dir` published a fully signed rotation, although the manual said that it only prints the change.

**Cause.** The manual was wrong. That run is how a file from an offline host is published, as the command's help says.

**Fix.** The manual names `--no-publish` for a review. The program is unchanged, so there is no new test and no cost.
