# F50: With the retired signers down, a bridge never learned a rotation

Found by an independent, model-run test of the running programs.

- **Cause.** Bridges ask only known URLs, and nodes take rotations only with a checkpoint.
- **Fix.** New signers deliver their first checkpoint themselves. A new node message was rejected, because old nodes would ignore it.
- **Cost.** One crawl and state download for each new signer, at each start until its network file has the rotation.
- **Tests.** TestRotationReachesMeshWithoutRetiredSigners.
