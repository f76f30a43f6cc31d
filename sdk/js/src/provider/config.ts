// Parses chain configs by go-ethereum's rules, so that the provider and `nuvola rpc` refuse the same ones.
import { InvalidInputError } from '../errors.js';
import { parseInteger, parseObject, rejectValue } from '../network.js';
import type { BlobParameters, Chain } from './chain.js';

type Fields = Record<string, unknown>;

/** The activation field of each fork, oldest first. A config that has a later fork may omit only those marked with "?". */
const FORK_FIELDS = [
  'homesteadBlock', 'daoForkBlock?', 'eip150Block', 'eip155Block', 'eip158Block', 'byzantiumBlock', 'constantinopleBlock', 'petersburgBlock',
  'istanbulBlock', 'muirGlacierBlock?', 'berlinBlock', 'londonBlock', 'arrowGlacierBlock?', 'grayGlacierBlock?', 'mergeNetsplitBlock?',
  'shanghaiTime', 'cancunTime?', 'pragueTime?', 'osakaTime?', 'ubtTime?', 'bpo1Time?', 'bpo2Time?', 'amsterdamTime?', 'bogotaTime?',
  'bpo3Time?', 'bpo4Time?', 'bpo5Time?',
];
/** The forks that need an entry in `blobSchedule`, oldest first. */
const BLOB_FORKS = ['cancun', 'prague', 'bpo1', 'bpo2', 'bpo3', 'bpo4', 'bpo5'];
/** What JSON.parse makes of 2^64 - 1, with which configs disable a fork. */
const MAX_ACTIVATION = 2 ** 64;

function checkForkOrder(fields: Fields): void {
  let missingName: string | undefined;
  const minActivations = { block: 0, time: 0 };
  for (const field of FORK_FIELDS) {
    const name = field.replace('?', '');
    const activation = fields[name.toLowerCase()];
    if (activation == null) {
      if (name === field) missingName ??= name;
      continue;
    }
    if (missingName) throw new InvalidInputError(`chain config has ${name} but lacks the earlier ${missingName}`);
    const unit = name.endsWith('Time') ? 'time' : 'block';
    minActivations[unit] = parseInteger(name, activation, minActivations[unit], MAX_ACTIVATION);
  }
}

function parseBlobParameters(name: string, entry: unknown): BlobParameters {
  const fields = parseObject(name, entry);
  return {
    target: parseInteger(`${name}.target`, fields.target ?? 0, 0),
    max: parseInteger(`${name}.max`, fields.max ?? 0, 0),
    updateFraction: parseInteger(`${name}.baseFeeUpdateFraction`, fields.basefeeupdatefraction, 1),
  };
}

function parseBlobSchedule(fields: Fields): Chain['blobSchedule'] {
  const entries = parseObject('blobSchedule', fields.blobschedule ?? {});
  return BLOB_FORKS.flatMap((fork) => {
    const name = `blobSchedule.${fork}`;
    const parameters = entries[fork] == null ? undefined : parseBlobParameters(name, entries[fork]);
    const time = fields[`${fork}time`];
    if (typeof time !== 'number') return [];
    return { time, ...(parameters ?? rejectValue(name, entries[fork], `an object, because the chain config has ${fork}Time`)) };
  });
}

/** Parses a geth genesis file, or its `config` object alone. */
export function parseChainConfig(value: unknown): Chain {
  const fields = parseObject('chain config', parseObject('chain config', value).config ?? value);
  const id = parseInteger('chainId', fields.chainid, 1);
  checkForkOrder(fields);
  return {
    id,
    londonBlock: Number(fields.londonblock ?? Infinity),
    osakaTime: Number(fields.osakatime ?? Infinity),
    blobSchedule: parseBlobSchedule(fields),
  };
}
