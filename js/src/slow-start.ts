import { Limiter } from './async.js'
import type { Lag } from './lag.js'

/** So many handshakes take about a second at 128 kbit/s. */
const firstLookups = 4
/** The link is not narrow if a lookup of a burst ends within this time. */
const quickMs = 500
/** A burst whose answers took this long shows that it has become so. */
const narrowLagMs = 2000

/**
 * Lets a burst begin with a few lookups. Node opens a connection for each request, and on a narrow link twenty TLS handshakes
 * outlast the timeout before any byte can show that the link works. One quick answer ends the limit, so a fast link pays for it once.
 */
export class SlowStart {
  #limiter: Limiter | undefined = new Limiter(firstLookups)
  #underWay = 0
  #busySince = 0
  #testing: Promise<void> | undefined

  /**
   * `isClear` is for a relay, and tests the link without the index. Lookups wait for each other's answers
   * only if it fails, since by that the index could see that they are one reader's.
   */
  constructor(private readonly lag: Pick<Lag, 'note' | 'since'>, private readonly isClear?: () => Promise<boolean>) {}

  async run<T>(lookup: () => Promise<T>, signal: AbortSignal): Promise<T> {
    const since = performance.now()
    if (this.isClear !== undefined && this.#limiter !== undefined && this.#underWay >= firstLookups) {
      await (this.#testing ??= this.isClear().then((clear) => {
        if (clear) this.#lift()
      }))
    }
    if (this.#underWay++ === 0) this.#busySince = since
    const waits = this.#underWay > firstLookups
    const limited = async (): Promise<T> => {
      const began = performance.now()
      const result = await lookup()
      if (this.#underWay > firstLookups && performance.now() - began < quickMs) this.#lift()
      // One that waited would otherwise have done so on the link. Through a relay, nothing else tells those behind it that the link moves.
      if (waits || (this.isClear !== undefined && this.#underWay > firstLookups)) this.lag.note(since)
      return result
    }
    try {
      return await (this.#limiter?.run(limited, { signal, stale: Infinity }) ?? lookup())
    } finally {
      if (--this.#underWay === 0) {
        this.#testing = undefined
        if (this.lag.since(this.#busySince) >= narrowLagMs) this.#limiter ??= new Limiter(firstLookups)
      }
    }
  }

  #lift(): void {
    this.#limiter?.lift()
    this.#limiter = undefined
  }
}
