// The encodings of multibase. They are here so that a direct lookup needs no other package. A test compares them with multiformats.
import type { Bytes } from './codec.js'
import { fromEmoji } from './emoji.js'

type Decoder = (text: string) => Bytes

const digits = '0123456789'
const letters = 'abcdefghijklmnopqrstuvwxyz'
const base58 = `${digits}${letters.toUpperCase()}${letters}`.replace(/[0IOl]/g, '')
const base62 = `${letters.toUpperCase()}${letters}${digits}`

function valuesIn(alphabet: string, text: string): number[] {
  const values = Array.from(text, (character) => alphabet.indexOf(character))
  if (values.includes(-1)) throw new SyntaxError('a character is not of the encoding')
  return values
}

/** Is for an encoding in which each character stands for some bits, as in RFC 4648. */
function byBits(alphabet: string): Decoder {
  const width = Math.log2(alphabet.length)
  return (text) => {
    const bits = valuesIn(alphabet, text.replace(/=+$/, '')).map((value) => value.toString(2).padStart(width, '0')).join('')
    const spare = bits.slice(bits.length - (bits.length % 8))
    if (spare.length >= width || spare.includes('1')) throw new SyntaxError('the text ends in the middle of a byte')
    return Uint8Array.from(bits.match(/.{8}/g) ?? [], (byte) => parseInt(byte, 2))
  }
}

/** Writes a number in another base, with its most significant digit first. Each leading zero stays one. */
function rebase(values: Iterable<number>, from: number, to: number): number[] {
  const zeros: number[] = []
  const reversed: number[] = []
  for (let carry of values) {
    if (carry === 0 && reversed.length === 0) zeros.push(0)
    for (let i = 0; i < reversed.length || carry > 0; i++) {
      carry += (reversed[i] ?? 0) * from
      reversed[i] = carry % to
      carry = Math.floor(carry / to)
    }
  }
  return zeros.concat(reversed.reverse())
}

/** Is for an encoding that writes the bytes as one number. */
function asNumber(alphabet: string): Decoder {
  return (text) => Uint8Array.from(rebase(valuesIn(alphabet, text), alphabet.length, 256))
}

function inAnyCase(decode: Decoder): Decoder {
  return (text) => decode(text.replace(/[A-Z]+/g, (capitals) => capitals.toLowerCase()))
}

export const fromHex = inAnyCase(byBits(`${digits}abcdef`))
export const fromBase58 = asNumber(base58)
export const fromBase64URL = byBits(`${base62}-_`)

export function toBase58(bytes: Uint8Array): string {
  return rebase(bytes, 256, 58).map((digit) => base58.charAt(digit)).join('')
}

/** Each decoder comes after the prefixes that name it. */
const multibases: [prefixes: string, decode: Decoder][] = [
  ['\0', (text) => Uint8Array.from(text.split(''), (character) => character.charCodeAt(0))],
  ['0', byBits('01')],
  ['7', byBits(digits.slice(0, 8))],
  ['9', asNumber(digits)],
  ['fF', fromHex],
  ['bBcC', inAnyCase(byBits(`${letters}234567`))],
  ['vVtT', inAnyCase(byBits(`${digits}${letters}`.slice(0, 32)))],
  ['h', byBits('ybndrfg8ejkmcpqxot1uwisza345h769')],
  ['kK', inAnyCase(asNumber(`${digits}${letters}`))],
  ['z', fromBase58],
  ['Z', asNumber(`${digits}${letters}${letters.toUpperCase()}`.replace(/[0IOl]/g, ''))],
  ['mM', byBits(`${base62}+/`)],
  ['uU', fromBase64URL],
]

/** Decodes a text whose first character names its encoding. */
export function fromMultibase(text: string): Bytes {
  if (text.startsWith('🚀')) return new Uint8Array(fromEmoji(text))
  const decode = multibases.find(([prefixes]) => text !== '' && prefixes.includes(text.charAt(0)))?.[1]
  if (decode === undefined) throw new SyntaxError('the text has no multibase prefix')
  return decode(text.slice(1))
}
