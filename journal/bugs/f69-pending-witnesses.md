# The SDK withheld pending blocks

Found by an independent, model-run test. With 2 of 3 entry nodes a pending block was unavailable. With a clock 21 s fast and one silent node it took 4 s.

**Cause.** A checkpoint over 20 s old needed 3 witnesses, and all peers or 4 s.

**Fix.** For a piece, a majority of the peers counts as enough witnesses, and under a fresh checkpoint a majority of at least 3 ends the wait. Dropping the count would let one stale node decide. Absence still needs 3.

**Test.** "two of three entry nodes suffice for a pending hash while signers are down", and "with a fast clock, a pending block does not wait for a silent entry node".

**Cost.** With fewer than 3 peers, a piece rests on fewer than 3 witnesses.
