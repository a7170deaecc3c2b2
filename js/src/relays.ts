import { abortable } from './async.js'
import { HushdexError } from './errors.js'
import { type Fetch, request } from './http.js'
import { type Offer, fetchPin } from './relay.js'

/** How long a relay that is suspected has to show that it is there. */
const probeMs = 2000
/** How long one that is down is left alone. */
const downMs = 3000
/** How long a pin waits to be compared with other relays'. */
const othersMs = 500
const maxProbeSize = 16 * 1024

export interface Relay {
  readonly url: string
  /** When part of a response last arrived, by `performance.now()`. */
  heardAt: number
  /** When it was last found to be down, unless it is up. */
  downAt?: number | undefined
  probing?: boolean
  /** The one that came with its last pin, which is null if none did. */
  cluster?: string | null | undefined
}

/** A reader's relays, and which of them are down. */
export class Relays {
  readonly all: Relay[]

  constructor(urls: readonly string[], private readonly fetch: Fetch) {
    this.all = urls.map((url) => ({ url, heardAt: -Infinity }))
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
    const [asked, late] = [performance.now(), new AbortController()]
    const timer = setTimeout(() => {
      late.abort()
    }, probeMs)
    void abortable(request(this.fetch, relay.url, { method: 'OPTIONS', signal: late.signal }, maxProbeSize), late.signal)
      // A balancer before a dead relay gives 502 or more. The probe's answer may be behind others, or be kept from a page.
      .then(({ status }) => status < 502, () => relay.heardAt >= asked)
      .then((up) => {
        clearTimeout(timer)
        relay.probing = false
        relay.downAt = up ? undefined : performance.now()
      })
  }

  /** Asks every relay that is up, and returns the first pin unless they lead to different indexes: one would deny what the other holds. */
  async pin(signal: AbortSignal): Promise<Offer> {
    const up = this.order().filter(({ downAt }) => downAt === undefined)
    const asked = up.length > 0 ? up : this.all
    const offers = asked.map(async (relay) => {
      try {
        const offer = await fetchPin(this.fetch, relay.url, signal)
        relay.cluster = offer.cluster
        return offer
      } catch (error) {
        if (!signal.aborted) relay.cluster = undefined
        throw error
      }
    })
    const ended = Promise.all(offers.map((offer) => offer.catch(() => undefined)))
    const first = await Promise.race(offers.map((offer) => offer.catch(() => ended.then(() => offer))))
    const clusters = (): number => new Set(asked.flatMap(({ cluster }) => cluster ?? [])).size
    if (clusters() > 1 || asked.some(({ cluster }) => cluster === undefined)) {
      let timer: ReturnType<typeof setTimeout> | undefined
      await Promise.race([ended, new Promise((resolve) => (timer = setTimeout(resolve, othersMs)))])
      clearTimeout(timer)
    }
    for (const relay of asked) if (relay.cluster === undefined) this.suspect(relay)
    if (clusters() > 1) throw new HushdexError('mixed-indexes', `those behind the relays ${asked.map(({ url }) => url).join(' and ')}`)
    return first
  }
}
