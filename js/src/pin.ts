import { base64url } from 'multiformats/bases/base64'
import type { Bytes } from './codec.js'
import { keyBits } from './protocol.js'

/** All that a reader's requests take from the index. */
export interface Pin {
  prefixBits: number
  keyId: number
  publicKey: Bytes
}

/** Returns the prefix length in some text, or undefined. */
export function parseBits(text: string | null | undefined): number | undefined {
  return /^\d{1,2}$/.test(text ?? '') && Number(text) <= keyBits ? Number(text) : undefined
}

export function parsePin(text: string): Pin {
  const [, bits, encoded] = /^hdx1\.(\d+)\.([\w-]{44})$/.exec(text.trim()) ?? []
  const prefixBits = parseBits(bits)
  const key = new Uint8Array(base64url.baseDecode(encoded ?? ''))
  if (prefixBits === undefined || key[0] === undefined) {
    throw new TypeError('a pin looks like hdx1.22. and then 44 characters, as `hushdex status` prints it')
  }
  return { prefixBits, keyId: key[0], publicKey: key.slice(1) }
}
