# Encrypting datagrams without a handshake

Most fetches come from a client with no session, and one fetch contacts about 9 nodes. Key agreement is therefore paid 9 times
per fetch on each side, and a handshake round trip is not affordable.

| Option | X25519 operations per session | Both sides, µs | Responder, µs |
| --- | --- | --- | --- |
| Noise NK (flynn/noise), the original plan; measured in a scratch program | 6 | 657–895 | 302–424 |
| HPKE from the standard library, export only; used until a6be444 | 3 | 180–232 | 76–82 |
| One ephemeral key per endpoint, CIRCL's X25519, HKDF | 2 | 93–108 | 41–46 |

The ranges are 3 alternating runs on a heavily loaded 32-core host, so only the ratios hold.

NK has a second drawback. Its reply key depends on the responder's ephemeral key, so the fragments of a reply can be decrypted only
after the first has arrived, and range requests need session state at the responder. With a key derived from the request alone,
any datagram stands by itself and the responder's cache only saves CPU.

The last option is HPKE's derivation with the ephemeral key reused across recipients, which the standard library's API does not
allow. Its costs: it is a construction of library primitives and not a library protocol, and replies have no forward secrecy.
NK protects only replies that way, the request already names the block, and the content is public. Integrity of content never
rests on the transport.

Node records were to be signed. A record is only ever used after the node has answered at the address in it, and that answer is
authenticated by the node key, so a signature would add a verification per admission and 64 bytes per referral entry (now 43) for nothing.
A review found the gap in that argument: anybody can relay pings and so move a live peer's entry to their own address. A peer
now moves only after its old address has gone silent.
