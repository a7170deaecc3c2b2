// The copy of the providers' records. What it asks for depends on when lookups were made and on preambles, and never on a bucket.
import { type Bytes, Reader, concat, malformed, varint } from './codec.js'

export const providersPath = '/hushdex/v1/provider-records'
export const recordsType = 'application/vnd.hushdex.records'
export const maxProvidersSize = 2 * 2 ** 20
const maxRenewalSize = 32 * 2 ** 10

// internal/records/providers.go explains these, and has the same, so that the two clients look alike.
const secondsLifeMs = 12_000
const minutesLifeMs = 240_000
const settleMs = 3000
const renewAfterMs = 4000
const firstDownload = 32
const savedEach = 8 * 2 ** 10
const maxDownloadGap = 4096
const lateRenewalAfter = 4

const wantsRenewal = 1
const minutesOld = 2

/** Names one version of the records. The two IDs are their bytes as text. */
interface Mark {
  cluster: string
  epoch: string
  position: number
}

/** The providers' records as of one mark, by number. It never changes. */
export interface Version {
  readonly mark: Mark
  readonly records: ReadonlyMap<number, Bytes>
}

/** What comes before a bucket of protocol 6. */
export interface Preamble {
  /** Tells whether a copy as of a mark can complete the bucket, and take the renewal. */
  spans: (mark: Mark) => boolean
  /** Set if the bucket may name providers. */
  named: boolean
  renewal: Bytes
}

const readID = (reader: Reader): string => reader.fixed(8).join()

export function readPreamble(reader: Reader): Preamble {
  let spans: Preamble['spans'] = () => false
  if (reader.bool()) {
    const [cluster, first] = [readID(reader), reader.uint()]
    const ends = reader.list(() => ({ epoch: readID(reader), last: reader.uint() }))
    spans = (mark) => mark.cluster === cluster && mark.position >= first && ends.some(({ epoch, last }) => epoch === mark.epoch && mark.position <= last)
  }
  const [named, renewal] = [reader.bool(), reader.bytes()]
  if (renewal.length > maxRenewalSize) throw malformed()
  return { spans, named, renewal }
}

/** Returns the version that an update leads to. */
function after(old: Version | undefined, update: Bytes): Version {
  const reader = new Reader(update)
  if (reader.uint() !== 1 || reader.uint() !== 0) throw malformed()
  const mark = { cluster: readID(reader), epoch: readID(reader), position: reader.uint() }
  reader.uint() // the last provider's number
  if (reader.uint() !== 0 || reader.bool()) throw malformed()
  const changed = reader.list((): [number, Bytes] => [reader.uint(), reader.bytes().slice()]) // or each would keep its whole response
  if (reader.uint() !== 0) throw malformed()
  reader.end()
  if (old !== undefined && changed.length === 0) return { mark, records: old.records }
  const records = new Map([...old?.records ?? [], ...changed])
  if ([...records.values()].reduce((size, record) => size + record.length + 16, 0) > 2 * maxProvidersSize) throw malformed('the providers have outgrown the copy')
  return { mark, records }
}

/** A time by two clocks, since the steady one may stop while the machine sleeps. */
export interface Instant {
  steady: number
  wall: number
}

export const now = (): Instant => ({ steady: performance.now(), wall: Date.now() })

const since = (then: Instant, present: Instant): number => Math.max(present.steady - then.steady, present.wall - then.wall)

/** A version that was asked for at one time, and has reached all servers by another. */
interface Dated {
  version: Version
  asked: Instant
  settled: number
}

/** What one request of protocol 6 relies on. */
export interface Holding {
  /** All that the request says of the copy. */
  claim: number
  versions: Version[]
  asked: Instant
  drops: number
}

export class ProviderCopy {
  #newest: Dated | undefined
  #before: Dated | undefined
  #renewAt = 0
  /** Counts the lookups since the copy was last fresh. At `#downloadAt` of them, it is downloaded. */
  #unserved = 0
  #downloadAt = 0
  #lastUsed: Instant | undefined
  #downloading = false
  #drops = 0

  /** `download` posts a request to `providersPath`, and returns the body of a 200. */
  constructor(private readonly download: (request: Bytes) => Promise<Bytes>, private readonly clock = now) {}

  /** Is called for each request. Returns what that may rely on, and starts a download once that is worth it. */
  ask(): Holding | undefined {
    const asked = this.clock()
    const relied = this.#newest !== undefined && asked.steady < this.#newest.settled ? this.#before : this.#newest
    this.#count(asked)
    const age = relied === undefined ? Infinity : since(relied.asked, asked)
    if (age >= minutesLifeMs) return undefined
    let claim = age >= secondsLifeMs ? minutesOld : 0
    if (asked.steady >= this.#renewAt && (claim === 0 || this.#unserved >= lateRenewalAfter)) {
      claim |= wantsRenewal
      this.#renewAt = asked.steady + renewAfterMs / 2
    }
    return { claim, asked, drops: this.#drops, versions: [this.#newest, this.#before].flatMap((dated) => dated?.version ?? []) }
  }

  #count(asked: Instant): void {
    if (this.#downloadAt === 0 || this.#lastUsed === undefined || since(this.#lastUsed, asked) >= minutesLifeMs) {
      this.#unserved = 0
      this.#downloadAt = firstDownload + Math.floor(Math.random() * firstDownload)
    }
    this.#lastUsed = asked
    if (this.#downloading || (this.#newest !== undefined && since(this.#newest.asked, asked) < secondsLifeMs) || ++this.#unserved < this.#downloadAt) return
    this.#downloading = true
    this.#downloadAt = this.#unserved + Math.min(this.#unserved, maxDownloadGap)
    const room = Math.min(savedEach * 2 ** Math.floor(Math.log2(this.#unserved)), maxProvidersSize)
    this.download(concat([1], varint(room))).then((update) => {
      this.#add(after(undefined, update), asked)
    }).catch(() => undefined).finally(() => { // more records then come whole
      this.#downloading = false
    })
  }

  /** Keeps the version that requests rely on until the new one has settled. */
  #add(version: Version, asked: Instant): void {
    const present = this.clock().steady
    if (this.#newest !== undefined && asked.steady <= this.#newest.asked.steady) return
    if (this.#newest === undefined || present >= this.#newest.settled) this.#before = this.#newest
    this.#newest = { version, asked, settled: present + settleMs }
    this.#renewAt = present + renewAfterMs * (1 + Math.random())
    this.#downloadAt = 0
  }

  /**
   * Returns the records that complete a reply's bucket. If there are none, the copy should be dropped, and the lookup sent again.
   * A span has no effect unless a mismatch ends the copy, or an index could search for an app among the versions that it has given out.
   */
  recordsFor(holding: Holding, { spans, named, renewal }: Preamble): Version['records'] | undefined {
    if (!named) return new Map()
    const version = holding.versions.find(({ mark }) => spans(mark))
    if (version === undefined || holding.drops !== this.#drops) return undefined
    try {
      if (renewal.length > 0 && (holding.claim & wantsRenewal) !== 0) this.#add(after(version, renewal), holding.asked)
    } catch {
      // The copy just grows old.
    }
    return version.records
  }

  drop(): void {
    this.#newest = this.#before = undefined
    this.#drops++
  }
}
