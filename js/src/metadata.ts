import { type Bytes, Reader } from './codec.js'
import { hasCode } from './errors.js'

const bitswap = 0x900
const graphsync = 0x910

/** The IPNI specification gives these no payload, and go-libipni writes a length. No length is as large as a transport's code. */
const mayBeBare = [0x920, 0x930]

const names = new Map([
  [0x1e0, 'http'],
  [bitswap, 'transport-bitswap'],
  [graphsync, 'transport-graphsync-filecoinv1'],
  [0x920, 'transport-ipfs-gateway-http'],
  [0x922, 'transport-filecoin-piece-acl'],
  [0x930, 'transport-filecoin-piece-http'],
])

/** Returns the transfer protocols in IPNI metadata, as far as it can be read. An unknown one is given in hex. */
export function protocolsOf(metadata: Bytes): string[] {
  const protocols: string[] = []
  try {
    for (const reader = new Reader(metadata); reader.left > 0; ) {
      const code = reader.uint()
      protocols.push(names.get(code) ?? `0x${code.toString(16)}`)
      if (code === graphsync) skipCBOR(reader)
      else if (mayBeBare.includes(code) && new Reader(metadata.subarray(metadata.length - reader.left)).uint() >= bitswap) continue
      else if (code !== bitswap) reader.bytes()
    }
  } catch (error) {
    if (!hasCode(error, 'bad-answer')) throw error
  }
  return protocols
}

/** Reads past one DAG-CBOR item. */
function skipCBOR(reader: Reader): void {
  for (let items = 1; items > 0; items--) {
    const head = reader.byte()
    const short = head & 31
    const argument = short < 24 ? short : reader.bigEndian(1 << Math.min(short - 24, 3))
    switch (head >> 5) {
      case 2: // bytes
      case 3: // text
        reader.fixed(argument)
        break
      case 4: // list
        items += argument
        break
      case 5: // map
        items += 2 * argument
        break
      case 6: // tag
        items++
    }
  }
}
