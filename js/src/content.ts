import { fromBase58, fromHex, fromMultibase } from './bases.js'
import { type Bytes, Reader } from './codec.js'

/** A CID, a multihash, or either as text. Text may also be an `ipfs://` URL, an `/ipfs/` path or a gateway's URL, whose root is looked up. */
export type Content = string | Uint8Array | { bytes: Uint8Array } | { multihash: { bytes: Uint8Array } }

/** Leaves room for any CID in base2. */
const maxTextSize = 4096

/** Finds the CID in an `ipfs://` URL, a subdomain gateway's URL or an `/ipfs/` path. */
const rooted = /^(?:ipfs:\/\/(?:ipfs\/)?([^/?#]+)|https?:\/\/([^./]{40,})\.ipfs\.|(?:https?:\/\/[^/]+)?\/?ipfs\/([^/?#]+))/i
/** Keeps short words and numbers from passing for multihashes. */
const minDigestSize = 16
/** Those of the usual digests. About one in 400 has the form of a multihash by chance. */
const checksumSizes = [16, 20, 32, 48, 64]
/** The ranges of codes that the multicodec table lists for multihashes. */
const hashFunctions = [
  [0, 0], [0x11, 0x1e], [0x20, 0x20], [0x56, 0x56], [0xd4, 0xd5], [0x1011, 0x1015], [0x1052, 0x1055], [0x1100, 0x1100], [0x1d01, 0x1d01], [0x534d, 0x534d],
  [0xb201, 0xb260], [0xb301, 0xb3e0], [0xb401, 0xb402], [0xb502, 0xb502], [0xb510, 0xb510], [0xb702, 0xb702], [0xd00d, 0xd00d], [0xed20, 0xed20],
] as const

const isPrivateCode = (code: number): boolean => code >= 0x300000 && code <= 0x3fffff
const isHashFunction = (code: number): boolean => hashFunctions.some(([first, last]) => code >= first && code <= last)

/** Reads a varint of the multiformats, which has up to 9 bytes and only one spelling. */
function readNumber(reader: Reader, bytes: Bytes): number {
  const start = reader.offset
  const value = reader.uint()
  const size = reader.offset - start
  if (size > 9 || (size > 1 && bytes[reader.offset - 1] === 0)) throw new TypeError('a varint is malformed')
  return value
}

/** Takes a CID of version 1 with any multihash, or a multihash by itself that is plausible. A CID of version 0 is such a one. */
function decode(bytes: Bytes, isPlausible: (code: number, size: number) => boolean): Bytes {
  const reader = new Reader(bytes)
  const isCID = bytes[0] === 1
  if (isCID) {
    reader.byte()
    readNumber(reader, bytes) // its codec
  }
  const start = reader.offset
  const code = readNumber(reader, bytes)
  const size = readNumber(reader, bytes)
  if (size !== reader.left) throw new TypeError('the digest has another length than it states')
  if (!isCID && !isPlausible(code, size)) throw new TypeError('it has the form of a multihash, but likely by chance')
  return bytes.slice(start)
}

function fromBinary(bytes: Uint8Array): Bytes {
  return decode(new Uint8Array(bytes), (code) => isHashFunction(code) || isPrivateCode(code) || !checksumSizes.includes(bytes.length))
}

function fromText(content: string): Bytes {
  const text = rooted.exec(content.trim())?.slice(1).join('') ?? content.trim()
  const readings = [fromMultibase, fromBase58, ...(/^([0-9a-f]{2})+$/i.test(text) ? [fromHex] : [])]
  for (const read of text.length <= maxTextSize ? readings : []) {
    try {
      return decode(read(text), (code, size) => isHashFunction(code) && size >= minDigestSize)
    } catch {
      // The text may be in the next encoding.
    }
  }
  throw new TypeError('the text is neither a CID nor a multihash')
}

/** Returns a copy of the content's multihash. */
export function multihashOf(content: Content): Bytes {
  if (typeof content === 'string') return fromText(content)
  try {
    if (content instanceof Uint8Array) return fromBinary(content)
    return fromBinary('multihash' in content ? content.multihash.bytes : content.bytes)
  } catch (cause) {
    throw new TypeError('the content is neither a CID nor a multihash', { cause })
  }
}
