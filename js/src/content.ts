import { bases } from 'multiformats/basics'
import { fromHex } from 'multiformats/bytes'
import { CID } from 'multiformats/cid'
import * as Digest from 'multiformats/hashes/digest'
import type { Bytes } from './codec.js'

/** A CID, a multihash, or either as text. Text may also be an `ipfs://` URL or an `/ipfs/` path, whose root is looked up. */
export type Content = string | Uint8Array | { bytes: Uint8Array } | { multihash: { bytes: Uint8Array } }

/** Leaves room for any CID in base2. */
const maxTextSize = 4096

function fromBinary(bytes: Uint8Array): Uint8Array {
  try {
    return CID.decode(bytes).multihash.bytes
  } catch {
    return Digest.decode(bytes).bytes
  }
}

function fromText(content: string): Uint8Array {
  const text = /(?:^ipfs:\/\/|\/ipfs\/)([^/?#]+)/.exec(content)?.[1] ?? content.trim()
  const readings = [
    ...Object.values(bases).filter((base) => text.startsWith(base.prefix)).map((base) => () => base.decoder.decode(text)),
    () => bases.base58btc.baseDecode(text),
    ...(/^([0-9a-f]{2})+$/i.test(text) ? [() => fromHex(text)] : []),
  ]
  for (const read of text.length <= maxTextSize ? readings : []) {
    try {
      return fromBinary(read())
    } catch {
      // The text may be in the next encoding.
    }
  }
  throw new TypeError('the text is neither a CID nor a multihash')
}

/** Returns a copy of the content's multihash. */
export function multihashOf(content: Content): Bytes {
  if (typeof content === 'string') return new Uint8Array(fromText(content))
  try {
    if (content instanceof Uint8Array) return new Uint8Array(fromBinary(content))
    return new Uint8Array(fromBinary('multihash' in content ? content.multihash.bytes : content.bytes))
  } catch (cause) {
    throw new TypeError('the content is neither a CID nor a multihash', { cause })
  }
}
