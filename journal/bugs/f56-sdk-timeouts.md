# F56: SDK fetches that did not end

Found by an independent, model-run test. With 2 of 3 entry nodes, fetches of an unknown hash ran for over 90 s and held all 24 slots. A queued fetch with a deadline of 1 s ended after 39.5 s.

**Cause.** A fetch alternated between a query for the piece and one for witnesses. Each had a new timeout, and counted as a success. The signal was read only after a slot was granted.

**Fix.** The queries of a fetch share a `FetchClock`, and an intermediate result neither restarts a timeout nor refills the budget. The waits for a slot and for the storage race the signal, and the latter has the fetch's timeout.

**Tests.** "an unknown hash without enough witnesses times out although each checkpoint outdates its absence proof", "a signal ends a fetch that waits for a slot or for the storage" and "a storage that never answers ends a fetch at its timeout".

**Cost.** None: these fetches now end at their documented timeout.
