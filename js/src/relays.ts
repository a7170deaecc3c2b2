import { type Cached, abortable, sleep } from './async.js'
import { hasCode } from './errors.js'
import { type Fetch, type Reply, request } from './http.js'
import type { Lag } from './lag.js'
import type { Pin } from './pin.js'
import { RelayClusters, UnsureError } from './relay-clusters.js'
import { linkTestHeaders, usualResponseSize } from './relay-link.js'
import { type Offer, fetchPin, pinPollMs, withRelayPin } from './relay.js'

/** How long a relay that is suspected has to show that it is there. */
const probeMs = 2000
/** How long one that is down is left alone. */
const downMs = 3000
/** How long a pin waits to be compared with other relays'. */
const othersMs = 500
/** Outlasts the 3 s for which a relay keeps a pin. */
const agreementMs = 3500
/** Leaves a lookup time to go to another relay within the default timeout. */
const linkTestMs = 750
const linkTestSize = 16 * 1024

export interface Relay {
  readonly url: string
  /** When part of a response last arrived, by `performance.now()`. */
  heardAt: number
  /** When it was last found to be down, unless it is up. */
  downAt?: number | undefined
  probing?: boolean
  /** Set if its last response to OPTIONS showed other software, which retries nothing and passes copies on. */
  plain?: boolean
  examining?: Promise<Condition> | undefined
}

/** Comes with the response of `hushdex relay` to OPTIONS, and with each response after which the index may have the request. */
export const retriesHeader = 'Hushdex-Retries'

/** What a relay shows of itself, when a request through it is late or has lost its connection. */
interface Condition {
  /** Set if it responded, or if its answers were arriving. */
  up: boolean
  /** Set if it refuses connections, or if there are others and it is silent on a link that is not full. */
  lost: boolean
  /** Set if it may have closed a connection because of the index's answers. */
  evicting: boolean
}

/** A reader's relays, and which of them are down. */
export class Relays {
  readonly all: Relay[]
  readonly clusters: RelayClusters<Relay>
  /** Set once the reader has shown that it has no pin of its own. */
  #needsPins = false

  /** `timed` runs work until it ends, its time is up or the client is closed. */
  constructor(
    urls: readonly string[], private readonly fetch: Fetch, private readonly lag: Lag,
    private readonly timed: (work: (signal: AbortSignal) => Promise<Offer>) => Promise<Offer>,
  ) {
    this.all = urls.map((url) => ({ url, heardAt: -Infinity }))
    this.clusters = new RelayClusters(this.all)
  }

  /**
   * Returns the relays for one lookup's tries, those that are up first. It is drawn anew each time: the
   * index sees which relay a request comes through, so a reader that kept to one would be in a smaller crowd.
   */
  order(): Relay[] {
    for (const relay of this.all) {
      if (relay.downAt !== undefined && performance.now() - relay.downAt >= downMs) this.suspect(relay)
    }
    const places = this.all.map((relay) => ({ relay, place: Math.random() + (relay.downAt === undefined ? 0 : 1) }))
    return places.sort((a, b) => a.place - b.place).map(({ relay }) => relay)
  }

  /**
   * Follows a try that has failed or is late. The index can cause that, and must not be able to move one reader off
   * a relay. So the relay counts as down only if nothing comes from it, although it is asked what it answers by itself.
   */
  suspect(relay: Relay): void {
    if (this.all.length === 1 || relay.probing === true) return
    relay.probing = true
    void this.examine(relay).then(({ up }) => {
      relay.probing = false
      relay.downAt = up ? undefined : performance.now()
      if (up && this.#needsPins) void this.#askForPin(relay) // it may have been started again, for another index
    })
  }

  /** Lookups share the request. */
  examine(relay: Relay): Promise<Condition> {
    relay.examining ??= this.#conditionOf(relay).finally(() => {
      relay.examining = undefined
    })
    return relay.examining
  }

  async #conditionOf(relay: Relay): Promise<Condition> {
    const asked = performance.now()
    let reply = await this.#options(relay)
    if (reply === 'failed') reply = await this.#options(relay) // its own connection may have been evicted
    // The response may be behind answers, or be kept from a page.
    const heard = (): boolean => relay.heardAt >= asked
    if (reply === 'silent') {
      const lost = this.all.length > 1 && (this.lag.allowance(asked) < probeMs || await this.#silentOnAClearLink(relay, heard))
      return { up: heard(), lost, evicting: true }
    }
    if (reply === 'failed') return { up: heard(), lost: true, evicting: false }
    if (reply.status >= 502) return { up: false, lost: true, evicting: false } // as from a balancer before a dead relay
    if (reply.status !== 429) relay.plain = !reply.headers.has(retriesHeader)
    return { up: true, lost: false, evicting: reply.status === 429 || reply.headers.has('Hushdex-Evicting') }
  }

  /**
   * Tells whether answers are late because of the link, or only of the index.
   * Returns whether a relay stays silent while another's own response, as long as an answer, gets through.
   */
  async #silentOnAClearLink(relay: Relay, heard: () => boolean): Promise<boolean> {
    if (heard()) return false
    const tests = this.all.filter((other) => other !== relay).map((other) => this.#options(other, linkTestMs, linkTestHeaders))
    const [own, ...others] = await Promise.all([this.#options(relay, linkTestMs), ...tests])
    return own === 'silent' && !heard() && others.some((reply) => typeof reply !== 'string' && reply.body.length >= linkTestSize)
  }

  /** Asks a relay something that it answers by itself. */
  async #options(relay: Relay, waitMs = probeMs, headers: Record<string, string> = {}): Promise<Reply | 'silent' | 'failed'> {
    const late = new AbortController()
    const timer = setTimeout(() => {
      late.abort()
    }, waitMs)
    try {
      return await abortable(request(this.fetch, relay.url, { method: 'OPTIONS', headers, signal: late.signal }, usualResponseSize), late.signal)
    } catch {
      return late.signal.aborted ? 'silent' : 'failed'
    } finally {
      clearTimeout(timer)
    }
  }

  /** Asks with the relays' pin. Relays that are not known to lead to one index get a moment to agree, since each learns of a reindex by itself. */
  async withPin<T extends { source: string }>(pins: Cached<Pin>, ask: (pin: Pin) => Promise<T>, signal: AbortSignal): Promise<T> {
    const askIfAgreed = async (pin: Pin): Promise<T> => {
      await this.clusters.admit(signal)
      const answer = await ask(pin)
      await this.clusters.admit(signal, this.all.find(({ url }) => url === answer.source))
      return answer
    }
    for (const end = performance.now() + agreementMs; ; ) {
      try {
        return await withRelayPin(pins, askIfAgreed, signal)
      } catch (error) {
        if (!(hasCode(error, 'mixed-indexes') || error instanceof UnsureError) || performance.now() > end) throw error
      }
      await sleep(pinPollMs, signal)
    }
  }

  /** Asks every relay, and returns the first pin unless they are known to lead to different indexes. Slower relays still have their say afterwards. */
  async pin(): Promise<Offer> {
    this.#needsPins = true
    const up = this.order().filter(({ downAt }) => downAt === undefined)
    const offers = this.all.map((relay) => this.#askForPin(relay))
    const ended = Promise.all(offers.map((offer) => offer.catch(() => undefined)))
    const first = await Promise.race(offers.map((offer) => offer.catch(() => ended.then(() => offer))))
    const late = new AbortController()
    const timer = setTimeout(() => {
      late.abort()
    }, othersMs)
    try {
      const agreeing = await this.clusters.agreeing(late.signal, (some) => up.every((relay) => some.includes(relay)))
      for (const relay of up) if (!agreeing.includes(relay)) this.suspect(relay)
    } finally {
      clearTimeout(timer)
    }
    return first
  }

  #askForPin(relay: Relay): Promise<Offer> {
    const offer = this.timed((signal) => fetchPin(this.fetch, relay.url, signal))
    this.clusters.note(relay, offer)
    return offer
  }
}
