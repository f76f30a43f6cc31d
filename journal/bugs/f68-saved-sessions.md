# F68: a pause erased a page's saved nodes

Found by an independent, model-run test. With the entry nodes down, a 12 s pause of the other nodes left a page, and every new tab, without any peer.

**Cause.** A failed session or handshake deleted its node from the saved list, and a client dialed only the nodes that an earlier one had saved.

**Fix.** A failed node moves to the end of the list, and only a ban or newer nodes remove it. While no peer responds, the client dials the list in turn, each node at most every 5 s, within the limit on handshakes.

**Test.** "saved nodes outlast an interruption, and are dialed again while the entry nodes are down".

**Cost.** A page without a responding peer dials each saved node every 5 s.
