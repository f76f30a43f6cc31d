# One entry node failed a fetch

Found by an independent, model-run test. A valid manifest with other boundaries made the SDK discard every honest reply.

**Cause.** The first segment to request was the maximum over all peers' manifests.

**Fix.** After a mismatch, a peer resumes only from its own manifest, and is asked again once without a token or a demotion.

**Test.** "no peer is asked to resume from a manifest that another has contradicted".

**Cost.** After a mismatch, segments can be downloaded twice.
