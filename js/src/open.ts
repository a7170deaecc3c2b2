// The only code that sees a content hash or a whole key. It sends nothing.
import { Limiter, type Patience, throwIfAborted } from './async.js'
import { toBase58 } from './bases.js'
import { type Bytes, Reader, ascii, concat, equals, malformed, padded } from './codec.js'
import { HushdexError } from './errors.js'
import { protocolsOf } from './metadata.js'
import { type Bucket, type Entry, type Format, keyBits, markerOf } from './protocol.js'

/** One way to get a piece of content. It holds whatever the provider advertised. Records share their arrays. */
export interface ProviderRecord {
  /** The provider's peer ID, in base58. */
  readonly provider: string
  /** Its multiaddrs, as text. */
  readonly addrs: readonly string[]
  readonly contextId: Uint8Array
  /** The transfer protocols, in IPNI's encoding. */
  readonly metadata: Uint8Array
  /** The names of those protocols, such as `transport-bitswap`. */
  readonly protocols: readonly string[]
  /** Who signed the advertisement. It is `provider`, unless that is one of its extended providers. */
  readonly advertiser: string
  /** Set if the record comes from a list of extended providers. */
  readonly extended: boolean
  /** Set if older contexts of the advertiser were left out. */
  readonly moreContexts: boolean
}

interface Peer {
  id: string
  addrs: string[]
}

interface Extended extends Peer {
  metadata: Bytes
}

const secondHashSalt = padded(ascii('CR_DOUBLEHASH'), 64)
const cipherKeySalt = padded(ascii('CR_ENCRYPTIONKEY'), 64)
const maskSalt = ascii('HDX_MASK')
const nonceSize = 12
const secretSize = 16
/** Bounds the cost of one answer. Entries share records, so a small answer can open to a vast one. */
const maxOpened = 256 * 2 ** 20
/** The bytes of the records that are opened at once. */
const batchSize = 32 * 2 ** 10
/** Base58 takes quadratic time, and a real peer ID has 44 bytes at most. */
const maxPeerIdSize = 256

export async function sha256(...parts: Bytes[]): Promise<Bytes> {
  return new Uint8Array(await crypto.subtle.digest('SHA-256', concat(...parts)))
}

/** Returns the part of a multihash's second hash that the index keeps. */
export async function keyOf(multihash: Bytes): Promise<Bytes> {
  if ((globalThis.crypto as Partial<Crypto> | undefined)?.subtle === undefined) {
    throw new TypeError('Web Crypto is missing: serve the page over HTTPS, or give React Native a polyfill')
  }
  return (await sha256(secondHashSalt, multihash)).subarray(0, keyBits / 8)
}

async function decrypt(secret: Bytes, iv: Bytes, ciphertext: Bytes, additionalData = new Uint8Array()): Promise<Bytes> {
  const key = await crypto.subtle.importKey('raw', await sha256(cipherKeySalt, secret), 'AES-GCM', false, ['decrypt'])
  try {
    return new Uint8Array(await crypto.subtle.decrypt({ name: 'AES-GCM', iv, additionalData }, key, ciphertext))
  } catch (cause) {
    throw new HushdexError('bad-answer', 'a sealed entry or record does not open', { cause })
  }
}

/** Opens the box that starts at `at` in a record. */
async function openBox(secret: Bytes, record: Bytes, at: number): Promise<Reader> {
  return new Reader(await decrypt(secret, record.subarray(at, at + nonceSize), record.subarray(at + nonceSize), record.subarray(0, at)))
}

async function contextSecret(format: Format, multihash: Bytes, nonce: Bytes, value: Bytes): Promise<Bytes> {
  if (format === 'ipni') return decrypt(multihash, nonce, value)
  if (value.length !== secretSize) throw malformed()
  const mask = await sha256(maskSalt, nonce, multihash)
  return value.map((byte, i) => byte ^ (mask[i] ?? 0))
}

function readPeer(reader: Reader): Peer {
  const id = reader.bytes()
  if (id.length > maxPeerIdSize) throw malformed()
  return { id: toBase58(id), addrs: reader.list(() => reader.text()) }
}

function readExtended(reader: Reader): Extended[] {
  return reader.list(() => ({ ...readPeer(reader), metadata: reader.bytes() }))
}

interface Provider extends Peer {
  extended: Extended[]
}

/** The providers' records that one answer has opened, each with the secret that opened it. */
type Providers = Map<Bytes, { secret: Bytes; opened: Promise<Provider> }>

function openProvider(known: Providers, secret: Bytes, record: Bytes): Promise<Provider> {
  const before = known.get(record)
  if (before !== undefined && equals(before.secret, secret)) return before.opened
  const opened = openBox(secret, record, 1).then((reader) => {
    const provider = { ...readPeer(reader), extended: readExtended(reader) }
    reader.end()
    return provider
  })
  known.set(record, { secret, opened })
  return opened
}

async function openEntry(format: Format, multihash: Bytes, entry: Entry, providers: Providers): Promise<ProviderRecord[]> {
  if (entry.provider.length === 0) throw malformed('an answer names a record that is not held')
  const outside = new Reader(entry.context)
  if (outside.uint() !== 1) throw malformed('a record of an unknown version')
  const nonce = outside.fixed(nonceSize)
  outside.bytes() // the metadata for IPNI's own readers

  const context = await openBox(await contextSecret(format, multihash, nonce, entry.value), entry.context, outside.offset)
  const providerSecret = context.fixed(secretSize)
  const contextId = context.bytes()
  const metadata = context.bytes()
  const ofContext = readExtended(context)
  const override = context.bool()
  context.end()

  const { id, addrs, extended: ofProvider } = await openProvider(providers, providerSecret, entry.provider)

  const own: ProviderRecord = {
    provider: id, addrs, contextId, metadata, protocols: protocolsOf(metadata), advertiser: id, extended: false, moreContexts: entry.more,
  }
  const extended = (override ? ofContext : ofContext.concat(ofProvider)).map((other): ProviderRecord => ({
    ...own, provider: other.id, addrs: other.id === id && other.addrs.length === 0 ? addrs : other.addrs, extended: true,
    ...(other.metadata.length > 0 && { metadata: other.metadata, protocols: protocolsOf(other.metadata) }),
  }))
  // A list must name the provider itself, which adds nothing unless it has other metadata or a further address.
  // The IPNI specification skips any other peer that has no address.
  const adds = (record: ProviderRecord): boolean =>
    record.provider === id ? !equals(record.metadata, metadata) || record.addrs.some((addr) => !addrs.includes(addr)) : record.addrs.length > 0
  return [own].concat(extended.filter(adds))
}

const sizeOf = (entry: Entry): number => entry.context.length + entry.provider.length

/** Entries are opened some at a time, since each waits for several calls of Web Crypto. */
function* batches(entries: Entry[]): Generator<Entry[]> {
  let batch: Entry[] = []
  let size = 0
  for (const entry of entries) {
    batch.push(entry)
    size += sizeOf(entry)
    if (size >= batchSize) {
      yield batch
      batch = []
      size = 0
    }
  }
  yield batch
}

/** Large answers are opened one after another. Side by side they would share one thread, and all run out of time together. */
const largeOpenings = new Limiter(1)

/** Returns the records of the entries that have a multihash's key, and leaves the other candidates sealed. */
export async function open(multihash: Bytes, key: Bytes, { format, entries }: Bucket, patience?: Patience): Promise<ProviderRecord[]> {
  const all = [...batches(entries.filter((candidate) => equals(candidate.key, key)))]
  const work = (): Promise<ProviderRecord[]> => openBatches(format, multihash, all, patience?.signal)
  return all.length > 1 ? largeOpenings.run(work, patience) : work()
}

async function openBatches(format: Format, multihash: Bytes, all: Entry[][], signal?: AbortSignal): Promise<ProviderRecord[]> {
  const opened: ProviderRecord[][] = []
  let cost = 0
  const providers: Providers = new Map()
  for (const batch of all) {
    throwIfAborted(signal)
    opened.push(...(await Promise.all(batch.map(async (entry) => {
      const marker = markerOf(entry)
      if (marker !== undefined) throw new HushdexError(marker)
      const records = await openEntry(format, multihash, entry, providers)
      cost += sizeOf(entry) + 128 * records.length
      if (cost > maxOpened) throw new HushdexError('too-large')
      return records
    }))))
  }
  return opened.flat()
}
