import { encodeHex, equalBytes, type Hex } from '../bytes.js';
import { assertValid, convertFailure, InconclusiveError, OutsideAnchorError } from '../errors.js';
import { MAX_TREE_SIZE, type Network, parseHash, parseInteger } from '../network.js';
import { type Checkpoint, decodeCheckpoint } from './checkpoint.js';
import { checkInclusion, checkPinnedInclusion, derivePinnedSubtrees, type Inclusion, type Subtree } from './merkle.js';
import { SignerChain } from './rotation.js';

/** Covers the checkpoints that circulate at one time. */
const VERIFIED_CHECKPOINT_COUNT = 4;

/** What a verifier trusts: a signer threshold, a pinned root or one block hash. */
export interface Anchor {
  /** Whether `openCheckpoint` verifies signatures. Otherwise a checkpoint gives only the shape of its tree. */
  readonly trustsSigners: boolean;
  openCheckpoint: (encoded: Uint8Array) => Checkpoint;
  /** `inclusion` has the block number and the size of the checkpoint's final tree. */
  checkBlock: (inclusion: Inclusion, checkpoint: Checkpoint) => void;
  /** Verifies that no block of `checkpoint` has `hash`. Only signers can show that. */
  checkAbsence?: (checkpoint: Checkpoint, hash: Hex, proof: Uint8Array) => void;
}

/** The Merkle root of the first `size` block hashes. */
export interface PinnedRoot {
  size: number;
  root: string;
}

/** Returns the anchor that accepts checkpoints from the network's signers. */
export function trustSigners(network: Network): Anchor {
  return trustRotatingSigners(new SignerChain(network));
}

/** Returns the anchor that accepts checkpoints from the signers that `chain` has at the time of each check. */
export function trustRotatingSigners(chain: SignerChain): Anchor {
  let verified: { encoded: Uint8Array; checkpoint: Checkpoint }[] = [];
  return {
    trustsSigners: true,
    checkAbsence: (checkpoint, hash, proof) => chain.checkAbsence(checkpoint, hash, proof),
    openCheckpoint(encoded) {
      const cached = verified.find((entry) => equalBytes(entry.encoded, encoded));
      if (cached?.checkpoint.rotationCount === chain.rotationCount) return cached.checkpoint;
      const checkpoint = { ...decodeCheckpoint(encoded), rotationCount: chain.rotationCount };
      chain.verifyCheckpoint(checkpoint);
      verified = [{ encoded: Uint8Array.from(encoded), checkpoint }, ...verified].slice(0, VERIFIED_CHECKPOINT_COUNT);
      return checkpoint;
    },
    checkBlock(inclusion, { size, root, committedCount, pendingRoot, unconfirmed }) {
      if (inclusion.index < size) checkInclusion(inclusion, root);
      else if (inclusion.index < committedCount) checkInclusion({ ...inclusion, index: inclusion.index - size, size: committedCount - size }, pendingRoot);
      else assertValid(unconfirmed[inclusion.index - committedCount] === inclusion.hash && inclusion.proof.length === 0, 'not committed by the checkpoint');
    },
  };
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
