import { Cached, Limiter, abortWith, abortable, throwIfAborted, untilEnough } from './async.js'
import { type Bytes, malformed } from './codec.js'
import { leavingOtherIndexes } from './connections.js'
import { type Content, multihashOf } from './content.js'
import { HushdexError, hasCode, statusError } from './errors.js'
import { type Fetch, type Heard, type Reply, request, whileInTime } from './http.js'
import { Lag } from './lag.js'
import { type Layout, layoutIn, maxLayoutSize } from './layout.js'
import { type ProviderRecord, keyOf, open } from './open.js'
import { type Pin, expectedName, parsePin } from './pin.js'
import { Preference } from './preference.js'
import {
  type Bucket, type Query, decodeResponse, encodeHoldingRequest, encodeRequest, keyBits, layoutPath, lookupPath, lookupType, maxResponseSize, queryFor,
} from './protocol.js'
import { type Holding, ProviderCopy, maxProvidersSize, providersPath, recordsType } from './providers.js'
import { RelayLink } from './relay-link.js'
import { RelayTries } from './relay-tries.js'
import { checkHop, encapsulate, withRelayPin } from './relay.js'
import { Relays } from './relays.js'
import { Retries, maxTries } from './retries.js'
import { SlowStart } from './slow-start.js'
import { Sources, checkBesideRelay, localWaitMs } from './sources.js'
import { Tally, identityIn, nameOf } from './tally.js'
import { withToken } from './token.js'

export interface Options {
  /** One or more find URLs of the index. With a relay they are not needed, and are never contacted. One on loopback or of plain HTTP is then refused, since it may be a local copy's. */
  index?: string | readonly string[]
  /** The URL of an Oblivious HTTP relay, which hides from the index who asks. Of several, each lookup takes one that is up. */
  relay?: string | readonly string[]
  /** Allow a relay of plain HTTP that is not on loopback. Whoever sees both of its hops then knows who asked. It also allows a `token` on such an `index`. */
  allowPlainHttp?: boolean
  /** The index's key and prefix length, as `hushdex status` prints them. Without it, the relay or the index chooses them. */
  pin?: string
  /**
   * The index's name, as `hushdex status` prints it. A `pin` that starts with hdx2 has it too. The client accepts no other index's answers,
   * and needs only one of its URLs to be up. Without it, the client takes the name that over half of its URLs give, and all its lookups
   * fail with `mixed-indexes` once any gives another.
   */
  expect?: string
  /** A reader's key, from the index's operator. It goes only to the URLs in `index`, and never through a relay, since it would tell who asks. */
  token?: string
  /** About how many stored hashes a lookup hides among, up to 4,096. The default is 16. */
  candidates?: number
  /** The longest prefix, whatever size the index claims. The default is 32, or with a `pin` no cap. */
  maxPrefixBits?: number
  /** Send the whole key, which hides the content only from an index that does not know its hash. */
  exact?: boolean
  /** Ask for every context of a provider, instead of its newest. */
  allContexts?: boolean
  /** Milliseconds for a lookup, retries included. The default is 5,000, and up to 60,000 while answers are seen to arrive slowly. */
  timeout?: number
  /** Carries the requests, in place of the global `fetch`. */
  fetch?: Fetch
}

/** A pin's prefix length is for buckets of this size too. */
const defaultCandidates = 16
/** Further lookups wait their turn, and their time starts then. */
const maxUnderWay = 64
const defaultTimeoutMs = 5000
const maxDefaultTimeoutMs = 60_000
/** Lets the providers' records cross a narrow link. No lookup waits for them. */
const downloadMs = 30_000

function parsed(url: string): URL | undefined {
  try {
    return new URL(url)
  } catch {
    return undefined
  }
}

/** Refuses a password, as `fetch` would, so that later errors can quote the URL. */
function checkURL(text: string): string {
  const url = parsed(text)
  if (url !== undefined && url.password === '' && /^https?:\/\/[^#]+$/i.test(text)) return text
  const shown = text.replace(/^([^:]*:\/\/[^:]*|[^:]*):[^]*@/, '$1:xxxxx@')
  throw new TypeError(`${JSON.stringify(shown)} must look like https://host[:port][/path]`)
}

function checkRange(name: string, value: number, max: number): number {
  if (!Number.isInteger(value) || value < 1 || value > max) throw new RangeError(`${name} must be a whole number from 1 to ${max}`)
  return value
}

/** Looks up content. Use one for a whole page or process. */
export class Hushdex {
  readonly #urls: string[]
  readonly #relays: Relays | undefined
  readonly #pin: Pin | undefined
  readonly #candidates: number
  readonly #maxPrefixBits: number
  readonly #exact: boolean
  readonly #allContexts: boolean
  readonly #timeout: number
  /** How much the link's lag may add to any wait. */
  readonly #maxLag: number
  readonly #fetch: Fetch
  readonly #lag = new Lag()
  readonly #relayLink: RelayLink
  readonly #retries: Retries
  readonly #slowStart: SlowStart | undefined

  readonly #limiter = new Limiter(maxUnderWay)
  readonly #underWay = new Set<AbortController>()
  #closed = false
  readonly #preference: Preference
  /** The index's size, if an answer has corrected the layout's. */
  #keys: number | undefined
  readonly #layoutKeys = new Cached(async () => ({ value: await this.#timed((signal) => this.#fetchKeys(signal)), expires: Infinity }))
  readonly #relayPin: Cached<Pin> | undefined
  readonly #tally: Tally
  readonly #sources: Sources
  readonly #settling = new Cached(async () => ({ value: await this.#askForNames().then(() => true), expires: 0 }))
  readonly #choosing = new Cached(async () => ({ value: true, expires: await this.#chooseURL() ? Infinity : 0 }))
  /** Only direct lookups use it. */
  readonly #providers = new ProviderCopy((body) => this.#timed((signal) => this.#downloadProviders(body, signal), downloadMs))
  /** The URLs whose answers cannot be checked, since their layouts had a name only in the body. */
  readonly #bare = new Set<string>()

  /** Checks the options, and makes no request yet. */
  constructor(options: Options) {
    this.#urls = [options.index ?? []].flat().map((url) => checkURL(url).replace(/\/+$/, ''))
    const relays = options.relay === undefined ? undefined : [options.relay].flat().map(checkURL)
    if ((relays ?? this.#urls).length === 0) throw new TypeError('give a relay, or a find URL as index')
    if (relays !== undefined) checkBesideRelay(this.#urls)
    if (options.allowPlainHttp !== true) relays?.forEach(checkHop)
    this.#pin = options.pin === undefined ? undefined : parsePin(options.pin)
    this.#candidates = checkRange('candidates', options.candidates ?? defaultCandidates, 4096)
    this.#maxPrefixBits = checkRange('maxPrefixBits', options.maxPrefixBits ?? (this.#pin === undefined ? 32 : keyBits), keyBits)
    this.#timeout = checkRange('timeout', options.timeout ?? defaultTimeoutMs, 2 ** 31 - 1)
    this.#maxLag = options.timeout === undefined ? maxDefaultTimeoutMs - defaultTimeoutMs : 0
    this.#relayLink = new RelayLink(this.#lag, this.#timeout)
    this.#retries = relays === undefined ? new Retries(this.#lag, 'direct') : new Retries(this.#relayLink.jammed, 'relay')
    // A browser bounds its connections itself.
    const secure = (relays ?? this.#urls).some((url) => /^https:/i.test(url))
    if (secure && !('location' in globalThis)) {
      this.#slowStart = relays === undefined ? new SlowStart(this.#lag) : new SlowStart(this.#relayLink, () => this.#relayLink.isClear(this.#fetch, relays))
    }
    this.#exact = options.exact ?? false
    this.#allContexts = options.allContexts ?? false
    let send: Fetch = options.fetch ?? ((url, init) => fetch(url, init))
    const token = options.token?.trim() ?? ''
    if (relays === undefined && token !== '') {
      send = withToken(send, token, options.allowPlainHttp === true ? [] : this.#urls)
    }
    this.#preference = new Preference(this.#urls.length, (place) => this.#timed((signal) => this.#probe(this.#urls[place] ?? '', signal)))
    const expect = expectedName(options.expect, this.#pin)
    if (relays !== undefined) {
      const all = (this.#relays = new Relays(relays, this.#pin !== undefined, expect, send, this.#lag, (work) => this.#timed(work)))
      this.#relayPin = new Cached(() => this.#timed((signal) => this.#retries.run(() => all.pin(), signal)))
    }
    this.#tally = this.#relays?.tally ?? new Tally(this.#urls, expect)
    this.#sources = new Sources(this.#urls)
    this.#fetch = relays === undefined && expect !== undefined ? leavingOtherIndexes(send, this.#tally) : send
  }

  /**
   * Returns every record for some content. No records means that nobody has it.
   * A lookup that cannot give them all throws a `HushdexError`, or the reason of an aborted signal.
   */
  async find(content: Content, { signal }: { signal?: AbortSignal | undefined } = {}): Promise<ProviderRecord[]> {
    const multihash = multihashOf(content)
    const key = await keyOf(multihash)
    // Requests get the key only as a prefix, and end before anything is opened.
    const query = (bits: number): Query => queryFor(key, bits, this.#allContexts)
    const unlessAborted = <T>(work: Promise<T>): Promise<T> => (signal === undefined ? work : abortable(work, signal))
    let begun = 0
    const bucket = await unlessAborted(this.#limiter.run(() => {
      throwIfAborted(signal)
      begun = performance.now()
      return this.#timed((deadline) => this.#lookUp(query, deadline, begun + this.#timeout)).catch((error: unknown) => {
        if (!hasCode(error, 'closed')) this.#throwIfStopped()
        throw error
      })
    }))
    const end = begun + this.#timeout + this.#allowance(begun)
    const left = Math.max(end - performance.now(), 0)
    const records = await this.#timed((deadline) => unlessAborted(open(multihash, key, bucket, { signal: deadline, stale: end - left / 2 })), left, () => 0)
    this.#throwIfStopped()
    return records
  }

  /** Ends the lookups under way, and all later ones, with `closed`. */
  close(): void {
    this.#closed = true
    for (const work of this.#underWay) abortWith(work, new HushdexError('closed'))
  }

  #throwIfStopped(): void {
    this.#tally.throwIfStopped()
    this.#sources.throwIfMixed()
  }

  /** Set while too few of the URLs have said what they lead to. */
  get #unsure(): boolean {
    return this.#tally.unsure || (this.#sources.unsure && !this.#tally.stopped)
  }

  /** Returns how much longer than its timeout work may take that began at some time. */
  #allowance(begun: number): number {
    return Math.min(this.#lag.allowance(begun), this.#maxLag)
  }

  /** Runs work until it ends, the timeout and the allowance pass or the client is closed, and then aborts what is left of it. */
  async #timed<T>(work: (signal: AbortSignal) => Promise<T>, timeout = this.#timeout, allowance = this.#allowance.bind(this)): Promise<T> {
    if (this.#closed) throw new HushdexError('closed')
    const controller = new AbortController()
    const begun = performance.now()
    const expire = (granted: number): void => {
      const allowed = allowance(begun)
      if (allowed > granted) timer = setTimeout(expire, allowed - granted, allowed)
      else abortWith(controller, new HushdexError('unavailable', 'no answer in time'))
    }
    let timer = setTimeout(expire, timeout, 0)
    this.#underWay.add(controller)
    try {
      return await abortable(work(controller.signal), controller.signal)
    } finally {
      clearTimeout(timer)
      this.#underWay.delete(controller)
      controller.abort()
    }
  }

  async #lookUp(query: (bits: number) => Query, signal: AbortSignal, end: number): Promise<Bucket> {
    if (this.#relays === undefined) {
      if (this.#unsure || this.#settling.pending) await this.#settling.get()
      this.#tally.index()
      this.#sources.check()
      if (this.#tally.expects && this.#urls.length > maxTries) await this.#choosing.get()
    }
    const askPinned = async (pin: Pin): Promise<Bucket> => this.#ask(pin, query(await this.#prefixBits(pin)), signal, end)
    if (this.#pin !== undefined) return askPinned(this.#pin)
    if (this.#relayPin !== undefined) return withRelayPin(this.#relayPin, askPinned, signal)
    const bits = await this.#prefixBits()
    try {
      return await this.#ask(undefined, query(bits), signal, end)
    } catch (error) {
      // The index may have grown since the prefix was cut, as the refusal itself has then just said.
      const longer = hasCode(error, 'too-large') ? await this.#prefixBits() : bits
      if (longer <= bits) throw error
      return this.#ask(undefined, query(longer), signal, end)
    }
  }

  /** Waits for a silent URL only if the result depends on it, or briefly if all are local. Slower ones still have their say afterwards. */
  async #askForNames(): Promise<void> {
    const ask = async (url: string, signal: AbortSignal, tries = 1): Promise<unknown> => this.#layout(url, signal).catch((error: unknown) => {
      if (tries === maxTries || signal.aborted || !hasCode(error, 'unavailable')) throw error
      return ask(url, signal, tries + 1) // a balancer's next server may be up
    })
    const asking = this.#tally.unheard.map((url) => this.#timed((signal) => ask(url, signal)))
    await untilEnough(asking, () => !this.#unsure)
    if (this.#sources.silent || (this.#tally.unsure && asking.length === this.#tally.unheard.length)) await Promise.all(asking) // for its error
    if (!this.#sources.allLocal || this.#unsure) return
    await this.#timed(() => untilEnough(asking, () => false), Math.min(localWaitMs, this.#timeout / 2), () => 0).catch(() => undefined)
  }

  /** Prefers the first URL that answers for the expected index, since a lookup's tries do not reach them all. Returns whether any did. */
  async #chooseURL(): Promise<boolean> {
    let chosen: number | undefined
    const places = this.#urls.map((_, i) => (this.#preference.place + i) % this.#urls.length)
    const asking = places.map(async (place) => {
      await this.#timed((signal) => this.#probe(this.#urls[place] ?? '', signal))
      if (chosen === undefined) this.#preference.place = chosen = place
    })
    await untilEnough(asking, () => chosen !== undefined)
    return chosen !== undefined
  }

  /** Returns the prefix length whose buckets come closest to the wanted size. With a pin, no answer changes it. */
  async #prefixBits(pin?: Pin): Promise<number> {
    if (this.#exact) return keyBits
    const keys = pin === undefined ? (this.#keys ??= await this.#layoutKeys.get()) : defaultCandidates * 2 ** pin.prefixBits
    return Math.min(Math.round(Math.log2(Math.max(keys / this.#candidates, 1))), this.#maxPrefixBits)
  }

  #ask(pin: Pin | undefined, query: Query, signal: AbortSignal, end: number): Promise<Bucket> {
    const since = performance.now()
    const send = (): Promise<Bucket> => this.#send(pin, query, signal, since, end)
    return this.#slowStart?.run(send, signal) ?? send()
  }

  #send(pin: Pin | undefined, query: Query, signal: AbortSignal, since: number, end: number): Promise<Bucket> {
    const lookup = encodeRequest(query)
    if (this.#relays !== undefined && pin !== undefined) return this.#sendRelayed(this.#relays, pin, lookup, signal, since, end)
    return this.#anyURL(async (url, heard, place) => {
      const post = async (body: Bytes): Promise<Reply> => {
        const init = { method: 'POST', body, signal }
        const noting = this.#noting(whileInTime(heard, end))
        const reply = await this.#preference.watch(place, (begun) => request(this.#fetch, url + lookupPath, init, maxResponseSize, (...arrived) => {
          begun()
          noting(...arrived)
        }))
        this.#admit(url, reply)
        return reply
      }
      const holding = this.#providers.ask()
      if (holding !== undefined) {
        const reply = await post(encodeHoldingRequest(holding.claim, query))
        const bucket = reply.status === 400 ? undefined : this.#outcomeOf(url, reply, holding) // an older server does not know the protocol
        if (bucket !== undefined) return bucket
        this.#providers.drop()
      }
      return this.#bucketOf(url, await post(lookup))
    }, signal, since)
  }

  async #downloadProviders(body: Bytes, signal: AbortSignal): Promise<Bytes> {
    const url = this.#urls[this.#preference.place] ?? ''
    const reply = await request(this.#fetch, url + providersPath, { method: 'POST', body, signal }, maxProvidersSize + 2 ** 10, this.#noting())
    if (reply.status !== 200 || reply.type !== recordsType) throw statusError(url, reply.status)
    return reply.body
  }

  async #sendRelayed(relays: Relays, pin: Pin, lookup: Bytes, signal: AbortSignal, since: number, end: number): Promise<Bucket> {
    const requests = new AbortController()
    const hangUp = (): void => {
      this.#underWay.delete(requests)
      requests.abort()
    }
    this.#underWay.add(requests)
    try {
      const { relay, from, bucket } = await new RelayTries(relays, this.#relayLink, {
        since,
        end,
        encapsulate: () => encapsulate(pin, lookup),
        post: (url, init, heard) => request(this.#fetch, url, { ...init, signal: requests.signal }, maxResponseSize, this.#noting(heard)),
        take: (via, reply) => ({ relay: via, from: identityIn(reply.headers), bucket: this.#bucketOf(via.url, reply) }),
      }).run(signal)
      await relays.admit(relay, from)
      return bucket
    } finally {
      // A timeout has moved with other lookups' answers, and a relay may show the index when its reader hangs up.
      const left = signal.aborted && !this.#closed ? end + this.#maxLag - performance.now() : 0
      if (left > 0) {
        const timer = setTimeout(hangUp, left)
        requests.signal.addEventListener('abort', () => {
          clearTimeout(timer)
        })
      } else {
        hangUp()
      }
    }
  }

  /** Returns what a request that begins now is to call as its response arrives. */
  #noting(heard?: Heard): Heard {
    const asked = performance.now()
    return (...arrived) => {
      this.#lag.note(asked)
      heard?.(...arrived)
    }
  }

  /** Spreads its tries over the list, whose neighbours often fail together. After a failure the next call starts elsewhere. */
  async #anyURL<T>(attempt: (url: string, heard: () => void, place: number) => Promise<T>, signal: AbortSignal, since?: number): Promise<T> {
    const [first, count] = [this.#preference.place, this.#urls.length]
    try {
      return await this.#retries.run(async (tries, heard) => {
        const place = (first + Math.floor(tries * Math.max(count / maxTries, 1))) % count
        const result = await attempt(this.#urls[place] ?? '', heard, place)
        if (tries > 0) this.#preference.place = place
        return result
      }, signal, since)
    } catch (error) {
      if (hasCode(error, 'unavailable') && this.#preference.place === first) this.#preference.place = (first + 1) % count
      throw error
    }
  }

  /** Resolves if a URL of this index answers a request with no lookups. */
  async #probe(url: string, signal: AbortSignal): Promise<void> {
    const reply = await request(this.#fetch, url + lookupPath, { method: 'POST', body: encodeRequest(), signal }, maxResponseSize)
    if (reply.status !== 200 || reply.type !== lookupType) throw statusError(url, reply.status)
    this.#admit(url, reply)
  }

  /** Throws for a direct answer of another index, as from an address that has changed hands. */
  #admit(url: string, reply: Reply): void {
    const from = identityIn(reply.headers)
    if (nameOf(from) !== '') this.#tally.note(url, from)
    else if (reply.type !== lookupType || (this.#bare.has(url) && !this.#tally.expects)) return
    this.#tally.check(url, from)
  }

  #bucketOf(url: string, reply: Reply): Bucket {
    const bucket = this.#outcomeOf(url, reply)
    if (bucket === undefined) throw malformed()
    return bucket
  }

  /** Returns undefined if the bucket is for another version of the providers' records than those held. */
  #outcomeOf(url: string, reply: Reply, holding?: Holding): Bucket | undefined {
    // An index that refuses says so in its status too, but still sends a frame.
    if (reply.type !== lookupType) throw statusError(url, reply.status)
    const [answer] = decodeResponse(reply.body, 1, holding && ((preamble) => this.#providers.recordsFor(holding, preamble)))
    if (answer === undefined) throw new HushdexError('unavailable', 'the response ended early')
    const { keys, outcome } = answer
    // Nodes' estimates differ a little. Following each would ask for one hash with two prefix lengths.
    if (this.#keys !== undefined && keys > 0 && (keys / 3 > this.#keys / 2 || keys / 2 < this.#keys / 3)) this.#keys = keys
    if (answer.outOfStep) return undefined
    if (outcome instanceof HushdexError) throw outcome
    return outcome
  }

  #fetchKeys(signal: AbortSignal): Promise<number> {
    return this.#anyURL(async (url) => {
      const { keys, from } = await this.#layout(url, signal)
      this.#tally.check(url, from)
      return keys
    }, signal)
  }

  async #layout(url: string, signal: AbortSignal): Promise<Layout> {
    const reply = await request(this.#fetch, url + layoutPath, { signal }, maxLayoutSize, this.#noting())
    this.#sources.note(url, reply)
    const layout = await layoutIn(url, reply)
    this.#tally.note(url, layout.from)
    if (layout.bare) this.#bare.add(url)
    else this.#bare.delete(url)
    await this.#sources.noteListed(layout)
    return layout
  }
}
