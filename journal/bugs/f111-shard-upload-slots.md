# F111: one host could hold all uploads of shards

Suspected by an independent, model-run test of peers' input, and reproduced with real nodes on the simulated network.

- **Symptom.** While one slow reader had 4 requests open, a node sent shards of the hash index to nobody else.
- **Cause.** The 4 slots had no share per sender.
- **Fix.** They are a `transport.Quota`: 2 per sender, 3 per subnet.
- **Limit.** A node that lacks shards still takes one offer of them at a time, so a slow sender leaves it to pull them from its neighbors.
- **Test.** `TestOnePeerCannotHoldAllShardUploads`.
- **Cost.** One peer pulls at most 2 shards at once from a node, instead of 4.
