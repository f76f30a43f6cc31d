# F112: a relay could get the node that it relayed banned

Suspected by an independent, model-run test of peers' input, and reproduced in a unit test only.

- **Symptom.** A host relays pings to a node without `--advertise`, and so enters a table under that node's key. It then sends a forged offer. The honest key stayed banned after the table had learned its real address.
- **Cause.** An offer authenticates only its source address, but the ban applied to the key.
- **Fix.** Such a ban ends when the peer moves. A ban for data that the key itself authenticated stays.
- **Cost.** A forger can end this ban by moving to another address.
- **Test.** `TestForgedOfferOfRelayDoesNotBanRelayedNode`.
