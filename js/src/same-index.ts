import { HushdexError, hasCode } from './errors.js'
import { type Layout, names } from './layout.js'
import { maxTries } from './retries.js'

/** The longest that a silent URL holds up the others, if they are enough. It allows for a first request to another continent. */
const compareWaitMs = 1000

/**
 * Keeps a client with several find URLs to the one index that they lead to. Over half must be known to,
 * since the others may be those of the index that is meant. An index vouches for its own URLs that are down.
 */
export class SameIndex {
  #known: Pick<Layout, 'cluster' | 'mark'> | undefined
  /** The URLs that are known to lead to it. */
  #agreeing = new Set<string>()
  /** Set while lookups must wait for a comparison. */
  #doubted = true
  #comparing: Promise<void> | undefined

  /** `timed` runs work until it ends, its time is up or the client is closed. */
  constructor(
    private readonly urls: string[], private readonly timeout: number, private readonly layout: (url: string, signal: AbortSignal) => Promise<Layout>,
    private readonly timed: (work: (signal: AbortSignal) => Promise<void>) => Promise<void>,
  ) {}

  /** Resolves once a lookup may be sent. */
  async check(): Promise<void> {
    if (this.#doubted) await (this.#comparing ??= this.timed((signal) => this.#compare(signal)).finally(() => (this.#comparing = undefined)))
  }

  /** Returns whether over half of the URLs are known to lead to the index, even if some do not count. */
  isSureWithout(doubted: string[]): boolean {
    return this.#isMost([...this.#agreeing].filter((url) => !doubted.includes(url)).length)
  }

  #isMost(count: number): boolean {
    return 2 * count > this.urls.length
  }

  /** Throws for an answer of another index, as from an address that has changed hands. */
  admit(url: string, mark: string | null): void {
    if (mark === this.#known?.mark) return
    this.#doubted = true
    if (mark === null) throw new HushdexError('unavailable', `${url} names no index, as when it is still starting`)
    this.#agreeing.delete(url)
    throw new HushdexError('unavailable', `${url} answered for another index`)
  }

  /** Waits for a silent URL beyond `compareWaitMs` only if the result depends on it. */
  async #compare(signal: AbortSignal): Promise<void> {
    const answers = new Map<string, Layout>()
    let failure: unknown
    const pending = new Set<Promise<unknown>>()
    for (const url of this.urls) {
      const asking: Promise<unknown> = this.#ask(url, signal)
        .then((layout) => answers.set(url, layout), (error: unknown) => (failure = error))
        .finally(() => pending.delete(asking))
      pending.add(asking)
    }
    let timer: ReturnType<typeof setTimeout> | undefined
    await Promise.race([Promise.all(pending), new Promise((resolve) => (timer = setTimeout(resolve, Math.min(compareWaitMs, this.timeout / 4))))])
    clearTimeout(timer)
    for (;;) {
      const awaited = [...pending]
      const tooFew = await this.#decide(new Map(answers))
      if (tooFew === undefined) break
      if (awaited.length === 0) throw answers.size === 0 ? failure : tooFew
      await Promise.race(awaited)
    }
    this.#doubted = false
  }

  async #ask(url: string, signal: AbortSignal): Promise<Layout> {
    for (let tries = 1; ; tries++) { // a balancer's next server may be up
      try {
        return await this.layout(url, signal)
      } catch (error) {
        if (tries === maxTries || signal.aborted || !hasCode(error, 'unavailable')) throw error
      }
    }
  }

  /** Takes the index of the answers, or returns why they are too few. Throws if they differ. */
  async #decide(answers: Map<string, Layout>): Promise<HushdexError | undefined> {
    const tooFew = new HushdexError('unavailable', 'too few of the find URLs have answered to show that over half lead to one index')
    for (const [url, { cluster }] of answers) if (cluster !== this.#known?.cluster) this.#agreeing.delete(url)
    const named = [...answers].filter(([, { cluster }]) => cluster !== undefined)
    const [source, layout] = named[0] ?? [...answers][0] ?? []
    if (layout === undefined) return this.#isMost(this.#agreeing.size) ? undefined : tooFew
    const other = named.find(([, { cluster }]) => cluster !== layout.cluster)
    if (other !== undefined) throw new HushdexError('mixed-indexes', `${source} and ${other[0]}`)
    const moved = this.#known !== undefined && this.#known.cluster !== layout.cluster
    const agree = await Promise.all(this.urls.map(async (url) => answers.has(url) || (!moved && this.#agreeing.has(url)) || names(layout, url)))
    const agreeing = this.urls.filter((_, place) => agree[place])
    if (!this.#isMost(agreeing.length) && layout.cluster !== undefined) { // or the server is too old to be compared
      return moved ? new HushdexError('mixed-indexes', `${source} leads to another than it did, and too few of the others answer`) : tooFew
    }
    this.#known = { cluster: layout.cluster, mark: layout.mark }
    this.#agreeing = new Set(agreeing)
    return undefined
  }
}
