import { encodeHex, equalBytes, type Hex } from '../bytes.js';
import { assertValid, convertFailure, InconclusiveError, OutsideAnchorError } from '../errors.js';
import { MAX_TREE_SIZE, type Network, parseHash, parseInteger } from '../network.js';
import { checkAbsence } from './absence.js';
import { checkRunRoot, type RunRoot } from './bucket.js';
import { type Checkpoint, decodeCheckpoint, verifySignatures } from './checkpoint.js';
import { explainMissingLease, LeaseTracker } from './lease.js';
import { checkInclusion, checkPinnedInclusion, derivePinnedSubtrees, type Inclusion, type Subtree } from './merkle.js';

/** Covers the checkpoints that circulate at one time. */
const VERIFIED_CHECKPOINT_COUNT = 4;

/** What a verifier trusts: a signer threshold, a pinned root or one block hash. */
export interface Anchor {
  /** Whether `openCheckpoint` can verify signatures. A checkpoint without a `signerGeneration` gives only the shape of its tree. */
  readonly trustsSigners: boolean;
  openCheckpoint: (encoded: Uint8Array) => Checkpoint;
  /** `inclusion` has the block number and the size of the checkpoint's final tree. */
  checkBlock: (inclusion: Inclusion, checkpoint: Checkpoint) => void;
  /** Verifies that no block of `checkpoint` has `hash`. Only signers can show that. */
  checkAbsence?: (checkpoint: Checkpoint, hash: Hex, proof: Uint8Array) => void;
  /** Verifies that the current signers have signed a root of the transaction index. */
  checkRunRoot?: (root: RunRoot) => void;
}

/** The Merkle root of the first `size` block hashes. */
export interface PinnedRoot {
  size: number;
  root: string;
}

/** Returns the anchor of the network file's lease, whose expiry `now` judges. Without a lease, it accepts the file's first signers. */
export function trustSigners(network: Network, now: () => number = Date.now): Anchor {
  if (network.lease) return trustLeasedSigners(new LeaseTracker(network, now));
  if (network.hasRotations) throw explainMissingLease();
  return {
    trustsSigners: true,
    checkAbsence: (checkpoint, hash, proof) => checkAbsence(network, checkpoint, hash, proof),
    checkRunRoot: (root) => checkRunRoot(network, root),
    openCheckpoint(encoded) {
      const checkpoint = decodeCheckpoint(encoded);
      verifySignatures(network, checkpoint);
      return { ...checkpoint, signerGeneration: 1 };
    },
    checkBlock: checkSignedBlock,
  };
}

/**
 * Returns the anchor of the lease that `tracker` has at the time of each check. A block under the lease's root must match
 * that root, and verifies for ever. Anything else needs a checkpoint of its signers that is at least as large, before the expiry.
 */
export function trustLeasedSigners(tracker: LeaseTracker): Anchor {
  let verified: { encoded: Uint8Array; checkpoint: Checkpoint }[] = [];
  const verifyCheckpoint = (encoded: Uint8Array): Checkpoint => {
    const { signerGeneration } = tracker;
    const cached = verified.find((entry) => equalBytes(entry.encoded, encoded));
    if (cached?.checkpoint.signerGeneration === signerGeneration) return cached.checkpoint;
    const checkpoint = { ...decodeCheckpoint(encoded), signerGeneration };
    tracker.verifyCheckpoint(checkpoint);
    verified = [{ encoded: Uint8Array.from(encoded), checkpoint }, ...verified].slice(0, VERIFIED_CHECKPOINT_COUNT);
    return checkpoint;
  };
  return {
    trustsSigners: true,
    checkAbsence: (checkpoint, hash, proof) => checkAbsence(tracker.lease.policy, checkpoint, hash, proof),
    checkRunRoot(root) {
      const expiryError = tracker.checkExpiry();
      if (expiryError) throw expiryError;
      checkRunRoot(tracker.lease.policy, root);
    },
    openCheckpoint(encoded) {
      if (tracker.checkExpiry()) return decodeCheckpoint(encoded);
      const checkpoint = verifyCheckpoint(encoded);
      // Leaked keys could otherwise deny a block under the root, or replace it with a pending one.
      return checkpoint.size < tracker.lease.size ? { ...checkpoint, signerGeneration: 0 } : checkpoint;
    },
    checkBlock(inclusion, checkpoint) {
      const { peaks, version, size } = tracker.lease;
      const hasPeak = peaks.some(({ start, end }) => start <= inclusion.index && inclusion.index < end && end <= inclusion.size);
      if (hasPeak) checkPinnedInclusion(inclusion, peaks);
      if (checkpoint.signerGeneration > 0) {
        checkSignedBlock(inclusion, checkpoint);
      } else if (!hasPeak) {
        const expiryError = tracker.checkExpiry();
        if (expiryError) throw expiryError;
        throw new OutsideAnchorError(`the checkpoint has ${checkpoint.size} final blocks, and lease ${version} has ${size}`);
      }
    },
  };
}

function checkSignedBlock(inclusion: Inclusion, { size, root, committedCount, pendingRoot, unconfirmed }: Checkpoint): void {
  if (inclusion.index < size) checkInclusion(inclusion, root);
  else if (inclusion.index < committedCount) checkInclusion({ ...inclusion, index: inclusion.index - size, size: committedCount - size }, pendingRoot);
  else assertValid(unconfirmed[inclusion.index - committedCount] === inclusion.hash && inclusion.proof.length === 0, 'not committed by the checkpoint');
}

/** Returns the anchor that accepts only the block with `trustedHash`. */
export function trustHash(trustedHash: string): Anchor {
  const expected = encodeHex(parseHash('trusted hash', trustedHash));
  return {
    trustsSigners: false,
    openCheckpoint: decodeCheckpoint,
    checkBlock: ({ hash }) => assertValid(hash === expected, `block hash ${hash} is not the trusted hash ${expected}`),
  };
}

/** Returns the anchor that accepts the blocks under a root. It must verify block `size - 1` before any other. */
export function trustRoot(pinned: PinnedRoot): Anchor {
  const size = parseInteger('pinnedRoot.size', pinned.size, 1, MAX_TREE_SIZE);
  const root = encodeHex(parseHash('pinnedRoot.root', pinned.root));
  let subtrees: Subtree[] | undefined;
  const confirmRoot = (lastLeaf: Inclusion): Subtree[] =>
    convertFailure(() => derivePinnedSubtrees(lastLeaf, root), ({ message }) => new InconclusiveError(`${message}; the pinned root or size may be wrong`));
  return {
    trustsSigners: false,
    openCheckpoint: decodeCheckpoint,
    checkBlock(inclusion) {
      if (inclusion.index >= size || inclusion.size < size) throw new OutsideAnchorError('block is outside the pinned tree');
      if (subtrees) checkPinnedInclusion(inclusion, subtrees);
      else if (inclusion.index === size - 1) subtrees = confirmRoot(inclusion);
      else throw new OutsideAnchorError(`block is outside the pinned tree: verify block ${size - 1} first`);
    },
  };
}
