import { HushdexError } from './errors.js'

export type Bytes = Uint8Array<ArrayBuffer>

const decoder = new TextDecoder('utf-8', { ignoreBOM: true })

export function ascii(text: string): Bytes {
  return new TextEncoder().encode(text)
}

export function concat(...parts: ArrayLike<number>[]): Bytes {
  return join(parts)
}

export function join(parts: ArrayLike<number>[]): Bytes {
  const joined = new Uint8Array(parts.reduce((size, part) => size + part.length, 0))
  let at = 0
  for (const part of parts) {
    joined.set(part, at)
    at += part.length
  }
  return joined
}

export function equals(a: Uint8Array, b: Uint8Array): boolean {
  return a.length === b.length && a.every((byte, i) => byte === b[i])
}

/** Returns a copy with zeros after it, up to a size. */
export function padded(bytes: Bytes, size: number): Bytes {
  return concat(bytes, new Uint8Array(size - bytes.length))
}

/** Encodes a number under 2^31. */
export function varint(value: number): number[] {
  return value < 0x80 ? [value] : [(value & 0x7f) | 0x80, ...varint(value >> 7)]
}

export function malformed(what = 'malformed encoding'): HushdexError {
  return new HushdexError('bad-answer', what)
}

/** Reads the protocol's primitives, and throws `bad-answer` past the end. What it returns aliases its input. */
export class Reader {
  /** How many bytes have been read. */
  offset = 0

  constructor(private readonly input: Bytes) {}

  get left(): number {
    return this.input.length - this.offset
  }

  fixed(size: number): Bytes {
    if (size > this.left) throw malformed()
    this.offset += size
    return this.input.subarray(this.offset - size, this.offset)
  }

  byte(): number {
    const byte = this.input[this.offset]
    if (byte === undefined) throw malformed()
    this.offset++
    return byte
  }

  bigEndian(size: number): number {
    return this.fixed(size).reduce((value, byte) => value * 256 + byte, 0)
  }

  /** Reads a varint of up to 64 bits, which is rounded past 53. */
  uint(): number {
    for (let value = 0, shift = 0; ; shift += 7) {
      const byte = this.byte()
      if (shift === 63 && byte > 1) throw malformed()
      value += (byte & 0x7f) * 2 ** shift
      if (byte < 0x80) return value
    }
  }

  bool(): boolean {
    const value = this.uint()
    if (value > 1) throw malformed()
    return value === 1
  }

  bytes(): Bytes {
    return this.fixed(this.uint())
  }

  text(): string {
    return decoder.decode(this.bytes())
  }

  /** Every item takes a byte or more, so a forged count ends with the input. */
  list<T>(item: () => T): T[] {
    const items: T[] = []
    for (let count = this.uint(); count > 0; count--) items.push(item())
    return items
  }

  end(): void {
    if (this.left > 0) throw malformed()
  }
}
