# F20: retired keys deceived the SDK

It was known from `retired-keys.md`; a model-written review showed that the limit could be reduced.

**Symptom.** A forger with retired keys won if the honest entry nodes were 300 ms slower, and nobody was asked again for an hour. The only peer of a subscription could hide a rotation for as long.

**Cause.** The wait for witnesses was short and ended the round. Sessions, which a forger can supply, counted as witnesses.

**Fix.** Only an entry node's uncached answer to a request for rotations counts. Up to 16 are asked at once, and outcomes are held until a majority has answered, no request is open, or 1.5 s have passed since the first reply. Without a majority the others are asked again during later fetches, after 4 to 60 s. With one, a single entry node is asked every 30 s. A head from memory is checked for conflicting histories, and a held piece of retired signers is fetched again.

**Cost and limits.** Up to 16 connections at the first fetch in place of 8, and one request per 30 s of activity. If half of the entry nodes are silent, the first fetch takes 1.5 s longer. Forgers that are a majority of the entry nodes, or that delay every honest one by 1.5 s, still win: a client that hears only them cannot know of the rotation.

**Tests.** In sdk/js/test/rotation.test.ts: "a minority of forgers deceives no client while the honest entry nodes are a second slower" and "a client keeps asking for rotations until a majority has answered". "forgers that are the only entry nodes to answer" is expected to fail.
