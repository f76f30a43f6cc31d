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

## Protocol 2: a library handshake

The construction above used one key in both directions and was nobody's reviewed protocol. The first comparison was also unfair to
the libraries, because only the last option had CIRCL's X25519. Repeated in a scratch program, 3 alternating runs on a loaded host:

| Option | Responder, µs | Both sides, µs |
| --- | --- | --- |
| Protocol 1 | 27–37 | 54–74 |
| Noise NK (flynn/noise) on CIRCL's X25519 | 81–111 | 157–216 |
| HPKE, standard library | 43–64 | 124–182 |
| HPKE, CIRCL | 35–49 | 88–125 |

At 9 new sessions per fetch, NK adds 0.5 ms of node CPU by calculation, a fifth of the 2.5 ms goal, and HPKE 0.07 ms. NK also keeps its drawback for
fragments. Noise N would cost what HPKE does, but it is a one-way pattern. HPKE defines the export of a reply key, so CIRCL's HPKE was chosen.
The record layer is still ours, because HPKE's own needs ordered delivery.

The reply overhead fell from 49 to 29 bytes: a token only in the last fragment, a 4-byte request ID, the request's sequence number as an implicit
part of the nonce, and a 12-byte tag. With IP and UDP headers that is 4.6% of a full packet; TCP with timestamps takes 4.1% at the same MTU.

## The key schedule

On cold caches, CIRCL's HPKE took 8.7% of the nodes' CPU, of which X25519 was 3.7 points. It derives an AEAD key and nonce that no session uses, and allocates at each step.
The export is now computed directly, and a test compares both sides with the standard library's HPKE. The sessions of one second also share an ephemeral key, which the RFC does not provide for.
Each session's keys still depend on its recipient, and no recipient gets one key twice, which would repeat nonces.

| `BenchmarkHandshake`, single runs on a busy host | Before | After |
| --- | --- | --- |
| Requester, with 5 sessions for each key afterwards | 144 µs, 130 allocations | 69 µs, none |
| Responder | 88 µs, 105 allocations | 46 µs, none |

## Tokens that outlive a socket

A token was bound to the port and the session, so a client lost it after 500 ms of idleness. Saving the session would risk nonce reuse after a crash.
A token is therefore bound to the IP address alone, and works in a new session. That reopened replays: once a session's window is evicted, a captured
request looks new. Tokens now carry a serial number, and an eviction revokes those up to the newest that the session presented.
A timestamp would not do as the serial, because a flood could then revoke tokens in the second of their issue.

The existing replay test caught a mistake in the first version. An old replay is answered with *retry*, and a requester whose call was still open
obeyed it, which fetched 154 kB again. A call now retries only if nothing else has arrived.
