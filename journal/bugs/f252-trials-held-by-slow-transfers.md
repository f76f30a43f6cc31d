# F252: fetches beyond the eighth never tried HTTPS

**Found by:** an independent, model-run test of the clients.

**Symptom.** Without UDP at 128 kbit/s, 7 or 8 of a new client's 16 concurrent blocks failed while the others arrived.

**Cause.** A trial of HTTPS was held until its fetch ended, and the waiting fetches timed out over UDP.

**Fix.** A trial ends once the client has received 16 KiB over HTTPS during it. In two runs, 1 of 16 then failed, after trying HTTPS; that belongs to [F253](f253-slow-link-without-udp.md).

**Cost.** More transfers share the link. Those runs took 181 and 194 s, and received 2.9 and 3.1 MB.

**Test.** `TestArrivingPayloadAdmitsFurtherFetchesToHTTPS`.
