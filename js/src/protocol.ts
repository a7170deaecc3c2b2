import { type Bytes, Reader, concat, malformed } from './codec.js'
import { type ErrorCode, HushdexError } from './errors.js'

export const lookupPath = '/hushdex/v1/lookup'
export const layoutPath = '/hushdex/v1/layout'
export const lookupType = 'application/vnd.hushdex.lookup'
export const keyBits = 96
/** Holds a frame of the largest size, padded and sealed. */
export const maxResponseSize = 32 * 2 ** 20 + 32

const version = 1
const allContextsFlag = 0x80
const refusals: ErrorCode[] = ['overloaded', 'unavailable', 'too-large']

export type Format = 'compact' | 'ipni'

/** A key with all that its content hash opens. */
export interface Entry {
  key: Bytes
  context: Bytes
  provider: Bytes
  more: boolean
  value: Bytes
}

export interface Bucket {
  format: Format
  entries: Entry[]
}

/** What a response says of the index's size, and the bucket or the reason why there is none. */
export interface Answer {
  keys: number
  outcome: Bucket | HushdexError
}

/** Encodes a request for the one bucket that holds a key. Nothing of the key past `bits` is in it. */
export function encodeRequest(key: Bytes, bits: number, allContexts: boolean): Bytes {
  const prefix = key.slice(0, Math.ceil(bits / 8)).map((byte, i) => byte & (0xff00 >> Math.min(bits - 8 * i, 8)))
  return concat([version, 1, allContexts ? bits | allContextsFlag : bits], prefix)
}

/** Decodes the response to a request of one query. */
export function decodeResponse(body: Bytes): Answer {
  const frames = new Reader(body)
  while (frames.left >= 4) {
    const size = frames.bigEndian(4)
    if (size > frames.left) break
    const answer = decodeFrame(new Reader(frames.fixed(size)))
    if (answer !== undefined) return answer
  }
  throw new HushdexError('unavailable', 'the response ended early')
}

function decodeFrame(frame: Reader): Answer | undefined {
  if (frame.uint() !== version) throw malformed('a frame of an unknown version')
  const format = frame.text()
  frame.uint() // the map's version: this client keeps to the URLs that it was given
  const keys = frame.uint()
  const records = frame.bytes()
  if (frame.left === 0) return undefined

  const record = (): Bytes => {
    const at = new Reader(records.subarray(frame.bigEndian(4)))
    return at.fixed(at.bigEndian(4))
  }
  if (frame.uint() !== 0) throw malformed('an answer that was not asked for')
  const status = frame.byte()
  const entries = frame.list(() => ({
    key: frame.fixed(keyBits / 8), context: record(), provider: record(), more: frame.byte() !== 0, value: frame.fixed(frame.byte()),
  }))
  frame.end()
  if (status === 0) {
    if (format !== 'compact' && format !== 'ipni') throw malformed('an unknown format')
    return { keys, outcome: { format, entries } }
  }
  const refusal = refusals[status - 1]
  if (refusal === undefined || entries.length > 0) throw malformed()
  return { keys, outcome: new HushdexError(refusal) }
}
