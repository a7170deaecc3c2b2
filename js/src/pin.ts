import { fromBase64URL } from './bases.js'
import type { Bytes } from './codec.js'
import { keyBits } from './protocol.js'

/** All that a reader's requests take from the index. */
export interface Pin {
  prefixBits: number
  keyId: number
  publicKey: Bytes
  /** The index's, if the pin has it. It reaches no request. */
  name?: string | undefined
}

/** Returns the prefix length in some text, or undefined. */
export function parseBits(text: string | null | undefined): number | undefined {
  return /^\d{1,2}$/.test(text ?? '') && Number(text) <= keyBits ? Number(text) : undefined
}

export function parsePin(text: string): Pin {
  const [, bits, encoded, name] = /^hdx1\.(\d+)\.([\w-]{44})$/.exec(text.trim()) ?? /^hdx2\.(\d+)\.([\w-]{44})\.([\da-f]{16})$/.exec(text.trim()) ?? []
  const prefixBits = parseBits(bits)
  const key = fromBase64URL(encoded ?? '')
  if (prefixBits === undefined || key[0] === undefined) {
    throw new TypeError('a pin looks like hdx2.22.KEY.NAME or hdx1.22.KEY, with a key of 44 characters, as `hushdex status` prints it')
  }
  return { prefixBits, keyId: key[0], publicKey: key.slice(1), name }
}

/** Returns the name that a reader was told to expect, by itself or in its pin. */
export function expectedName(expect: string | undefined, pin: Pin | undefined): string | undefined {
  if (expect === undefined) return pin?.name
  if (!/^[\da-f]{16}$/.test(expect)) throw new TypeError("an index's name is 16 lower-case hex digits, as `hushdex status` prints it")
  if ((pin?.name ?? expect) !== expect) throw new TypeError('the pin is of another index than the expected one')
  return expect
}
