// Estimates which listed node is near this client, from round trips alone: it is as far from the referrer as the client is.
// The client's own round trips also include its access link, whose delay it can only bound.

/** Referrals whose estimated distances differ by less than this share the sessions. */
const DISTANCE_JITTER_MS = 20;
/** A round trip that is estimated from a new connection is too long by up to this share. */
export const HANDSHAKE_ERROR_SHARE = 0.1;
/** A cellular link reaches a near node within this time. If the shortest round trip is longer, no known peer may be near. */
export const MAX_NEAR_ROUND_TRIP_MS = 100;
/** A path across the world. The rest of a longer round trip is the access link. */
const MAX_PATH_MS = 250;

/** Returns `listed`, nearest first. The client has measured `referrerMs` to their referrer, and `measuredMs` to all its peers. */
export function rankReferrals<R extends { roundTripMs: number }>(listed: R[], referrerMs: number, measuredMs: number[]): { referral: R; isNear: boolean }[] {
  const shortestMs = Math.min(referrerMs, ...measuredMs);
  const maxAccessMs = shortestMs - Math.min(...listed.map(({ roundTripMs }) => roundTripMs));
  // The longest quarter of the samples may include the retransmission of a handshake.
  const longMs = [...measuredMs].sort((a, b) => b - a)[Math.floor(measuredMs.length / 4)] ?? 0;
  const minAccessMs = Math.max(longMs - MAX_PATH_MS, 0);
  // In doubt, the nearest referrer assumes a slow access link, and the others a remote client.
  const accessMs = Math.max(shortestMs <= MAX_NEAR_ROUND_TRIP_MS || shortestMs === referrerMs ? maxAccessMs : Math.min(minAccessMs, maxAccessMs), 0);
  const maxNearMs = DISTANCE_JITTER_MS + minAccessMs + HANDSHAKE_ERROR_SHARE * (referrerMs - accessMs);
  return listed
    .map((referral) => ({ referral, distanceMs: Math.abs(referrerMs - accessMs - referral.roundTripMs), jitterMs: Math.random() * DISTANCE_JITTER_MS }))
    .sort((a, b) => a.distanceMs + a.jitterMs - b.distanceMs - b.jitterMs)
    .map(({ referral, distanceMs }) => ({ referral, isNear: distanceMs <= maxNearMs }));
}
