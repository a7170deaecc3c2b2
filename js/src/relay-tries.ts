import { abortable } from './async.js'
import { HushdexError, hasCode } from './errors.js'
import type { Reply } from './http.js'
import type { RelayLink } from './relay-link.js'
import { type Encapsulated, decapsulate } from './relay.js'
import { type Relay, type Relays, retriesHeader } from './relays.js'
import { hedgeAfterMs, lookEveryMs, maxTries } from './retries.js'

/** This Accept asks `hushdex relay` to make the retries. A browser may send it to any relay. */
const headers = { 'Content-Type': 'message/ohttp-req', Accept: 'message/ohttp-res;retries=relay' }

/** One lookup. Its times are by `performance.now()`. */
export interface RelayedLookup<T> {
  /** When it began to wait, and when its own timeout ends. */
  since: number
  end: number
  encapsulate: () => Promise<Encapsulated>
  /** Makes a request, and calls `heard` as its response arrives. */
  post: (url: string, init: RequestInit, heard: () => void) => Promise<Reply>
  /** Reads the reply that was encapsulated, and may fail as a try does. */
  take: (relay: Relay, reply: Reply) => T
}

/** The lookup as it goes to one relay. No front answers the same one twice. */
interface Encapsulation {
  relay: Relay
  encapsulated: Promise<Encapsulated>
}

/**
 * The tries of one lookup through the relays.
 *
 * The index sees when each try comes. If it could move one lookup's tries by how it answers another, it would learn that both
 * are one reader's. So the relay repeats what the index has failed, and a lookup that is late goes to the same relay
 * as the same bytes, which that passes on once. It is encapsulated anew only if the relay is lost, has not passed it on, or is plain.
 */
export class RelayTries<T> {
  readonly #order: Relay[]
  #newest: Encapsulation | undefined
  #encapsulations = 0
  /** The conditions of the relays that were yet to be tried at the first silence, so that frozen ones are waited for together. */
  #others: Map<Relay, Promise<{ lost: boolean }>> | undefined
  /** The tries that may still begin, and those that have not ended. */
  #left: number
  #pending = 0
  #timer: ReturnType<typeof setTimeout> | undefined
  #failure: unknown = new HushdexError('unavailable', 'no answer in time')
  #resolve: (result: T) => void = () => undefined
  #reject: (error: unknown) => void = () => undefined

  constructor(private readonly relays: Relays, private readonly link: RelayLink, private readonly lookup: RelayedLookup<T>) {
    this.#order = relays.order()
    this.#left = maxTries + Math.max(this.#order.length - 2, 0)
  }

  run(signal: AbortSignal): Promise<T> {
    const result = new Promise<T>((resolve, reject) => {
      [this.#resolve, this.#reject] = [resolve, reject]
      this.#encapsulateAnew()
      this.#endIfIdle()
    })
    return abortable(result, signal).finally(() => {
      this.#left = 0
      clearTimeout(this.#timer)
    })
  }

  /** Starts a try at the next relay, if there may be one. */
  #encapsulateAnew(): void {
    const relay = this.#order[this.#encapsulations % this.#order.length]
    if (relay === undefined || !this.#mayTry(0)) return
    this.#encapsulations++
    this.#newest = { relay, encapsulated: this.lookup.encapsulate() }
    this.#start(this.#newest, false)
    this.#leaveIfLost(this.#newest, this.#others?.get(relay))
    this.#others?.delete(relay)
  }

  #leaveIfLost(encapsulation: Encapsulation, condition?: Promise<{ lost: boolean }>): void {
    void condition?.then(({ lost }) => {
      if (lost && this.#newest === encapsulation) this.#encapsulateAnew()
    })
  }

  #mayTry(spare: number): boolean {
    return this.#left > spare && this.link.admitsTry(this.lookup.end)
  }

  #start(encapsulation: Encapsulation, isCopy: boolean): void {
    this.#left--
    this.#pending++
    this.#lookIn(hedgeAfterMs)
    void this.#try(encapsulation, isCopy).then((again) => {
      this.#pending--
      if (again) this.#encapsulateAnew()
      this.#endIfIdle()
    }, this.#reject)
  }

  #endIfIdle(): void {
    if (this.#pending === 0) this.#reject(this.#failure)
  }

  /** Returns whether to encapsulate the lookup anew, and throws if it has failed for good. */
  async #try({ relay, encapsulated: pending }: Encapsulation, isCopy: boolean): Promise<boolean> {
    const encapsulated = await pending
    let outer: Reply | undefined
    try {
      outer = await this.lookup.post(relay.url, { method: 'POST', headers, body: encapsulated.body }, () => {
        relay.heardAt = performance.now()
        this.#lookIn(hedgeAfterMs)
      })
      const answersAnotherTry = outer.status === 409 && outer.headers.has(retriesHeader)
      if (!answersAnotherTry) this.#resolve(this.lookup.take(relay, await decapsulate(relay.url, encapsulated, outer)))
      return false
    } catch (error) {
      if (outer?.headers.has(retriesHeader) === true || !hasCode(error, 'unavailable', 'stale-pin')) throw error
      this.#failure = error
      if (this.#left === 0) return false
      this.relays.suspect(relay)
      return outer !== undefined || (!isCopy && !(await this.relays.examine(relay)).evicting)
    }
  }

  #lookIn(ms: number): void {
    clearTimeout(this.#timer)
    if (this.#left > 0) this.#timer = setTimeout(this.#afterSilence.bind(this), ms)
  }

  #afterSilence(): void {
    const [late, { since }] = [this.#newest, this.lookup]
    if (late === undefined || performance.now() - since < this.link.jammed.allowance(since)) { // a copy would only add to the queue
      this.#lookIn(lookEveryMs)
      return
    }
    this.relays.suspect(late.relay)
    this.#leaveIfLost(late, this.relays.examine(late.relay))
    this.#others ??= new Map(this.#order.slice(this.#encapsulations, -1).map((relay) => [relay, this.relays.examine(relay)]))
    if (late.relay.plain === true) this.#encapsulateAnew()
    else if (this.#mayTry(Math.max(this.#order.length - this.#encapsulations, 0))) this.#start(late, true)
  }
}
