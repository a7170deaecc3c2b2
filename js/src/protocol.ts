import { type Bytes, Reader, concat, malformed } from './codec.js'
import { type ErrorCode, HushdexError } from './errors.js'
import { type Preamble, readPreamble } from './providers.js'

export const lookupPath = '/hushdex/v1/lookup'
export const layoutPath = '/hushdex/v1/layout'
export const lookupType = 'application/vnd.hushdex.lookup'
export const keyBits = 96
/** Holds a frame of the largest size, padded and encapsulated. */
export const maxResponseSize = 32 * 2 ** 20 + 32

const version = 1
/** A request of protocol 6 is answered by frames of protocol 4. */
const holdingVersion = 6
const positionsVersion = 4
const allContextsFlag = 0x80
const refusals: ErrorCode[] = ['overloaded', 'unavailable', 'too-large']

export type Format = 'compact' | 'ipni'

/** A key with all that its content hash opens. */
export interface Entry {
  key: Bytes
  context: Bytes
  /** It is empty if the entry names a provider that is not held. */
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
  /** Set if there is none because it was for another version of the providers' records. */
  outOfStep?: true
}

/** Returns the providers' records that complete the bucket after a preamble, if they are held. */
export type RecordsFor = (preamble: Preamble) => ReadonlyMap<number, Bytes> | undefined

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

const encodeQuery = (q: Query): Bytes => concat([q.allContexts ? q.bits | allContextsFlag : q.bits], q.prefix)

/** Encodes a request of fewer than 128 queries. */
export function encodeRequest(...queries: Query[]): Bytes {
  return concat([version, queries.length], ...queries.map(encodeQuery))
}

/** Encodes a request of protocol 6. It states no position, which would tell readers apart. */
export function encodeHoldingRequest(claim: number, query: Query): Bytes {
  return concat([holdingVersion, 0, claim, 1], encodeQuery(query))
}

/** Returns the answers in a response, at their queries' places. A query that got none has none. `recordsFor` is given in protocol 6. */
export function decodeResponse(body: Bytes, queries: number, recordsFor?: RecordsFor): (Answer | undefined)[] {
  const answers = new Array<Answer | undefined>(queries).fill(undefined)
  const frames = new Reader(body)
  while (frames.left >= 4 && answers.includes(undefined)) {
    const size = frames.bigEndian(4)
    if (size > frames.left) break
    decodeFrame(new Reader(frames.fixed(size)), answers, recordsFor)
  }
  return answers
}

function decodeFrame(frame: Reader, answers: (Answer | undefined)[], recordsFor?: RecordsFor): void {
  if (frame.uint() !== (recordsFor === undefined ? version : positionsVersion)) throw malformed('a frame of an unknown version')
  const format = frame.text()
  frame.uint() // the map's version: this client keeps to the URLs that it was given
  const keys = frame.uint()
  const readEntries = recordsFor === undefined ? wholeEntries(frame) : flatEntries(frame, recordsFor)
  while (frame.left > 0) {
    const place = frame.uint()
    if (place >= answers.length || answers[place] !== undefined) throw malformed('an answer that was not asked for')
    const status = frame.byte()
    const entries = readEntries(status)
    answers[place] = entries === undefined ? { keys, outcome: malformed(), outOfStep: true } : { keys, outcome: outcomeOf(status, format, entries) }
  }
}

/** Reads the rest of one answer. */
type EntriesReader = (status: number) => Entry[] | undefined

/** Reads the end of a frame's header in protocol 1. */
function wholeEntries(frame: Reader): EntriesReader {
  const records = frame.bytes()
  const record = (): Bytes => {
    const at = new Reader(records.subarray(frame.bigEndian(4)))
    return at.fixed(at.bigEndian(4))
  }
  return () => frame.list(() => ({
    key: frame.fixed(keyBits / 8), context: record(), provider: record(), more: frame.byte() !== 0, value: frame.fixed(frame.byte()),
  }))
}

/** Reads the end of a frame's header in protocol 6. */
function flatEntries(frame: Reader, recordsFor: RecordsFor): EntriesReader {
  frame.uint() // the visible position
  return (status) => {
    const reply = new Reader(frame.bytes())
    if (status !== 0) {
      reply.end()
      return []
    }
    const providers = recordsFor(readPreamble(reply))
    return providers === undefined ? undefined : decodeFlat(reply.fixed(reply.left), providers)
  }
}

const flatMark = 0x20
/** About as many as protocol 1 can hold, and more than any server sends. A forged entry may take one byte, and hundreds once it is decoded. */
const maxEntries = 30 * 2 ** 20 / 24
const head = { flags: 1, contextSize: 2, key: 4, end: 8 }
const flag = { more: 1, contextAgain: 2, providerAgain: 4, valueSize: 8, end: 16 }

function decodeFlat(bucket: Bytes, providers: ReadonlyMap<number, Bytes>): Entry[] {
  const entries: Entry[] = []
  if (bucket.length === 0) return entries
  const reader = new Reader(bucket)
  const shared = reader.bigEndian(2) - flatMark
  if (shared < 0 || shared > keyBits / 8) throw malformed()
  const start = reader.fixed(shared)
  const record = (size: number, again: number): Bytes => (again === 0 ? reader : new Reader(bucket.subarray(reader.uint()))).fixed(size)
  let key: Bytes | undefined
  let [valueSize, contextSize] = [16, 0]
  do {
    const first = reader.uint()
    const [bits, number] = [first % head.end, Math.floor(first / head.end)]
    const flags = (bits & head.flags) === 0 ? 0 : reader.uint()
    if ((bits & head.key) !== 0) key = concat(start, reader.fixed(keyBits / 8 - shared))
    if (key === undefined || flags >= flag.end || entries.length >= maxEntries) throw malformed()
    if ((flags & flag.valueSize) !== 0) valueSize = reader.byte()
    if ((bits & head.contextSize) !== 0) contextSize = reader.uint()
    entries.push({
      key,
      more: (flags & flag.more) !== 0,
      value: reader.fixed(valueSize),
      context: record(contextSize, flags & flag.contextAgain),
      provider: number === 0 ? record(reader.uint(), flags & flag.providerAgain) : providers.get(number) ?? new Uint8Array(),
    })
  } while (reader.left > 0)
  return entries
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
