# F92: retired keys can stop a client, or deceive an isolated one (open)

**Found by:** It was known from `retired-keys.md`.

**Symptom.** Leaked retired keys sign a second successor, which stops a client whose file lacks the rotation. They deceive one that hears no honest node.

**Why no fix exists.** To a client with the old file, both successors have the same signatures, and the old keys can sign any date or tie-breaker. A vote of nodes would choose the forger wherever it has the votes, which turns an error into a wrong answer. A client that hears only forgers receives exactly what it would from a network without a rotation.

A second, model-written check considered these tie-breakers:

| Rule | Why it fails |
| --- | --- |
| The successor that most witnesses show | A forger with that majority already deceives a client that hears nobody else. The rule would also give it the clients that have heard an honest node or stored the real rotation, which now stop |
| The successor that was seen first | One isolated run would decide for good |
| The successor whose ledger extends a known root, or is longer or newer | The forger copies the real ledger up to that root, and signs any length and date |
| Only blocks on which both successors agree | The client cannot know that one of the two is real, because the old keys can sign both |
| A hash of the next keys in the network file | It is sound, but needs a new file, and keys chosen before the rotation |

**What was reduced.** With [witnesses](f20-witnesses.md), a forger must silence the honest ones or be their majority. `Options.RequiresWitnesses` turns the first case into an error. A wallet cannot have that by default, because it would fail whenever most of its file's nodes are down.

**Test.** `TestRetiredKeysNeitherDeceiveNorStopAClient` is expected to fail in both cases.
