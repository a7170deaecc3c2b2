import { abortable, untilEnough } from './async.js'
import { HushdexError, hasCode } from './errors.js'
import { type Fetch, type Reply, request } from './http.js'
import type { Lag } from './lag.js'
import { linkTestHeaders, usualResponseSize } from './relay-link.js'
import { type Offer, fetchPin } from './relay.js'
import { type Identity, Tally, identityIn, nameOf, nameless } from './tally.js'

/** How long a relay that is suspected has to show that it is there. */
const probeMs = 2000
/** How long one that is down is left alone. */
const downMs = 3000
/** How long a relay may take over its pin before it is suspected. */
const offerMs = 500
/** Stands for all the relays in the tally of a reader with a pin. Its key rules out most other indexes, so one relay is enough. */
const anyRelay = 'a relay'
/** Leaves a lookup time to go to another relay within the default timeout. */
const linkTestMs = 750
/** Bounds a request for the name of a relay's index. The lookup that waits for it has its own timeout. */
const namingMs = 15_000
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
  /** What came with its last pin, and the newest request for one. */
  offer?: Identity
  offering?: Promise<unknown>
  /** The request for its index's name that is under way. */
  naming?: Promise<Reply | string> | undefined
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
  readonly tally: Tally

  /** `timed` runs work until it ends, its time is up or the client is closed. */
  constructor(
    urls: readonly string[], private readonly pinned: boolean, expect: string | undefined, private readonly fetch: Fetch, private readonly lag: Lag,
    private readonly timed: (work: (signal: AbortSignal) => Promise<Offer>) => Promise<Offer>,
  ) {
    this.all = urls.map((url) => ({ url, heardAt: -Infinity }))
    this.tally = new Tally(pinned ? [anyRelay] : urls, expect)
  }

  /**
   * Returns the relays for one lookup's tries, those that are up first. It is drawn anew each time: the
   * index sees which relay a request comes through, so a reader that kept to one would be in a smaller crowd.
   */
  order(): Relay[] {
    for (const relay of this.all) {
      if (relay.downAt !== undefined && performance.now() - relay.downAt >= downMs) this.suspect(relay)
    }
    const places = this.all.map((relay) => ({ relay, place: Math.random() + (relay.downAt === undefined && !this.#offersAnotherIndex(relay) ? 0 : 1) }))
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
      if (up && !this.pinned) void this.#askForPin(relay) // it may have been started again, for another index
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

  /**
   * Throws unless an encapsulated answer that came through a relay is of the reader's index.
   *
   * The index chooses the name in each answer, and could know a reader by what that does to its requests. So this comes after
   * the lookup's last try, and sends nothing that the index can see. A reader that it stops still sends its lookups.
   */
  async admit(relay: Relay, encapsulated: Identity): Promise<void> {
    const from = nameOf(encapsulated) === '' ? await this.#ownWord(relay) : encapsulated // its server may be too old to name the index there
    if (nameOf(from) === '') {
      if (!this.tally.expects) return
      throw new HushdexError('unavailable', `neither the answer nor the relay ${relay.url} names the index: upgrade either, or expect no name`)
    }
    if (this.pinned) this.tally.note(anyRelay, from)
    this.tally.check(relay.url, from)
  }

  /** Returns the index that a relay itself says it leads to, if the reader needs to know. */
  async #ownWord(relay: Relay): Promise<Identity> {
    if (!this.pinned) {
      await relay.offering
      if (relay.offer !== undefined) return relay.offer
    } else if (!this.tally.expects) {
      return nameless
    } else {
      const reply = await (relay.naming ??= this.#options(relay, namingMs).finally(() => (relay.naming = undefined)))
      if (typeof reply !== 'string') return identityIn(reply.headers)
    }
    throw new HushdexError('unavailable', `the relay ${relay.url} has not said which index it leads to`)
  }

  #offersAnotherIndex({ offer = nameless }: Relay): boolean {
    return nameOf(offer) !== '' && this.tally.expects && !this.tally.accepts(offer)
  }

  /**
   * Asks every relay, and returns once it has a pin of the reader's index. Slower relays still have their say afterwards.
   * If none seems to be of the expected index, any pin will do: an older relay does not know a name that a cluster has taken over.
   */
  async pin(): Promise<Offer> {
    this.tally.throwIfStopped() // only offers stop such a reader, and a relay's readers all get the same
    const offers: Offer[] = []
    let failure: unknown
    const own = (): Offer | undefined => offers.find(({ from }) => this.tally.accepts(from))
    const asking = this.all.map(async (relay) => {
      const late = setTimeout(this.suspect.bind(this), offerMs, relay)
      try {
        offers.push(await this.#askForPin(relay))
      } catch (error) {
        failure = error
        if (!hasCode(error, 'closed')) this.suspect(relay)
      } finally {
        clearTimeout(late)
      }
    })
    await untilEnough(asking, () => own() !== undefined || this.tally.stopped)
    const offer = own() ?? offers[0]
    if (offer === undefined) throw failure
    this.tally.index()
    return offer
  }

  #askForPin(relay: Relay): Promise<Offer> {
    const asking = this.timed((signal) => fetchPin(this.fetch, relay.url, signal)).then((offer) => {
      relay.offer = offer.from
      this.tally.note(relay.url, offer.from)
      return offer
    })
    relay.offering = asking.catch(() => undefined)
    return asking
  }
}
