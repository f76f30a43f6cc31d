/** Returns a Zstandard frame of one raw block. */
export function encodeFrame(data: Uint8Array): Buffer {
  const prefix = Buffer.from('28b52ffd0038000000', 'hex');
  prefix.writeUIntLE(8 * data.length + 1, 6, 3);
  return Buffer.concat([prefix, data]);
}
