import { abortable } from './async.js'
import { HushdexError } from './errors.js'
import type { Offer } from './relay.js'

/** Says that too few relays have answered. */
export class UnsureError extends HushdexError {}

/** What is known of one relay. */
interface Sighting {
  /** The one that came with its last pin, which is null if none did. */
  cluster?: string | null
  /** Unset from when a request fails, or is still unanswered at the next. */
  current?: boolean
  /** Resolves when the newest request ends. It is unset from then on. */
  asking?: Promise<void> | undefined
}

/** Remembers which cluster each relay's pins have come from, for a reader without a pin of its own. One index would deny what another holds. */
export class RelayClusters<Relay extends { readonly url: string }> {
  readonly #seen = new Map<Relay, Sighting>()

  constructor(private readonly all: readonly Relay[]) {}

  /** Takes a request for a pin. */
  note(relay: Relay, offer: Promise<Offer>): void {
    const seen = this.#seen.get(relay) ?? {}
    this.#seen.set(relay, seen)
    if (seen.asking !== undefined) seen.current = false
    const end = (got?: Offer): void => {
      if (got !== undefined) seen.cluster = got.cluster
      seen.current = got !== undefined
      if (seen.asking === asking) seen.asking = undefined
    }
    const asking = offer.then(end, () => {
      end()
    })
    seen.asking = asking
  }

  /** Returns the relays that are known to lead to one index, once they are enough, or no answer is to come, or the signal ends the wait. It sends nothing. */
  async agreeing(signal: AbortSignal, enough: (agreeing: Relay[]) => boolean): Promise<Relay[]> {
    for (;;) {
      const [agreeing, asking] = [this.#compare(), [...this.#seen.values()].flatMap((seen) => (seen.asking === undefined ? [] : [seen.asking]))]
      const over = asking.length === 0 || signal.aborted
      if (agreeing !== undefined && (over || enough(agreeing))) return agreeing
      if (over) throw new HushdexError('mixed-indexes', `those behind the relays ${this.all.map(({ url }) => url).join(' and ')}`)
      await abortable(Promise.race(asking), signal).catch(() => undefined)
    }
  }

  /** Throws unless over half of the relays are known to lead to one index, and so is an answer's source, if that is given. */
  async admit(signal: AbortSignal, source?: Relay): Promise<void> {
    if (this.all.length === 1) return
    const sure = (agreeing: Relay[]): boolean => 2 * agreeing.length > this.all.length && (source === undefined || agreeing.includes(source))
    // The source's next pin may be another index's.
    if (!sure(await this.agreeing(signal, (some) => sure(some) && (source === undefined || this.#seen.get(source)?.asking === undefined)))) {
      throw new UnsureError('unavailable', 'too few of the relays have answered to show that they lead to one index: with a pin, one relay is enough')
    }
  }

  /** Returns nothing for a mix. A relay that has stopped answering keeps its cluster, until over half of all now give another, as after a reindex. */
  #compare(): Relay[] | undefined {
    const current = [...this.#seen.values()].filter((seen) => seen.current)
    const deciding = 2 * current.length > this.all.length ? current : [...this.#seen.values()]
    const clusters = new Set<Sighting['cluster']>(deciding.flatMap(({ cluster }) => cluster ?? []))
    if (clusters.size > 1) return undefined
    return this.all.filter((relay) => clusters.add(null).has(this.#seen.get(relay)?.cluster))
  }
}
