# F115: A starting node answered from its outdated state

Found by a model-written review of the code, and confirmed in the in-process mesh.

- **Symptom.** A node with an old disk said that no rotation and no newer block exists before it had asked any peer. Clients count such replies.
- **Cause.** The listeners must start before the catch-up, because peers probe the node. Only storage requests checked readiness.
- **Fix.** Until it has its peers' state, a node refuses requests for rotations, heads and checkpoints, and serves only final pieces that it holds.
- **Cost.** A node that reaches no peer gives no referral and no non-final block.
- **Test.** TestNodeServesOnlyFinalPiecesUntilItHasCaughtUp.
