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

const markers: Record<number, ErrorCode> = { 1: 'too-large', 2: 'denied' }

/** Returns why a key has no entries of its own, if this entry is a marker that stands for them. */
export function markerOf({ value, context }: Entry): ErrorCode | undefined {
  return value.length === 0 && context.length === 2 && context[0] === 0 ? markers[context[1] ?? 0] : undefined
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

/** Asks for every entry whose key starts with a prefix. */
export interface Query {
  /** In whole bytes, with the spare bits zero. */
  prefix: Bytes
  bits: number
  allContexts: boolean
}

export function queryFor(key: Bytes, bits: number, allContexts: boolean): Query {
  const prefix = key.slice(0, Math.ceil(bits / 8)).map((byte, i) => byte & (0xff00 >> Math.min(bits - 8 * i, 8)))
  return { prefix, bits, allContexts }
}

/** Encodes a request of fewer than 128 queries. */
export function encodeRequest(...queries: Query[]): Bytes {
  return concat([version, queries.length], ...queries.map((q) => concat([q.allContexts ? q.bits | allContextsFlag : q.bits], q.prefix)))
}

/** Returns the answers in a response, at their queries' places. A query that got none has none. */
export function decodeResponse(body: Bytes, queries: number): (Answer | undefined)[] {
  const answers = new Array<Answer | undefined>(queries).fill(undefined)
  const frames = new Reader(body)
  while (frames.left >= 4 && answers.includes(undefined)) {
    const size = frames.bigEndian(4)
    if (size > frames.left) break
    decodeFrame(new Reader(frames.fixed(size)), answers)
  }
  return answers
}

function decodeFrame(frame: Reader, answers: (Answer | undefined)[]): void {
  if (frame.uint() !== version) throw malformed('a frame of an unknown version')
  const format = frame.text()
  frame.uint() // the map's version: this client keeps to the URLs that it was given
  const keys = frame.uint()
  const records = frame.bytes()
  const record = (): Bytes => {
    const at = new Reader(records.subarray(frame.bigEndian(4)))
    return at.fixed(at.bigEndian(4))
  }
  while (frame.left > 0) {
    const place = frame.uint()
    if (place >= answers.length || answers[place] !== undefined) throw malformed('an answer that was not asked for')
    const status = frame.byte()
    const entries = frame.list(() => ({
      key: frame.fixed(keyBits / 8), context: record(), provider: record(), more: frame.byte() !== 0, value: frame.fixed(frame.byte()),
    }))
    answers[place] = { keys, outcome: outcomeOf(status, format, entries) }
  }
}

function outcomeOf(status: number, format: string, entries: Entry[]): Bucket | HushdexError {
  if (status === 0) {
    if (format !== 'compact' && format !== 'ipni') throw malformed('an unknown format')
    return { format, entries }
  }
  const refusal = refusals[status - 1]
  if (refusal === undefined || entries.length > 0) throw malformed()
  return new HushdexError(refusal)
}
