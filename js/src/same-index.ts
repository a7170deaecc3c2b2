import { HushdexError } from './errors.js'
import { type Layout, names } from './layout.js'

/** The longest that a silent URL holds up the others. It allows for a first request to another continent. */
const compareWaitMs = 1000
const compareAgainAfterMs = 1000

/** Keeps a client with several find URLs to the one index that they lead to. It can start while some are down. */
export class SameIndex {
  /** That index, and whether over half of the URLs are known to lead to it. */
  #known: (Pick<Layout, 'cluster' | 'mark'> & { sure: boolean }) | undefined
  /** Set while lookups must wait for a comparison. */
  #doubted = true
  #comparing: Promise<void> | undefined
  #comparedAt = 0
  /** Set if lookups fail until more URLs have answered, so that a slow one is worth waiting for. */
  #patient = false

  constructor(private readonly urls: string[], private readonly timeout: number, private readonly layout: (url: string, timeout: number) => Promise<Layout>) {}

  /** Resolves once a lookup may be sent. */
  async check(): Promise<void> {
    if (this.#doubted) return this.#compare(this.#patient ? this.timeout : Math.min(compareWaitMs, this.timeout / 4))
    if (this.#known?.sure !== true && performance.now() - this.#comparedAt >= compareAgainAfterMs) this.#compare(this.timeout).catch(() => undefined)
  }

  /** Throws for an answer of another index, as from an address that has changed hands. */
  admit(url: string, mark: string | null): void {
    this.#known ??= { cluster: mark ?? undefined, mark, sure: false } // no layout came in time
    if (mark === this.#known.mark) return
    this.#doubted = true
    throw new HushdexError('unavailable', `${url} answered for another index`)
  }

  /** Throws unless the client may say that nobody has something. The URLs that have not answered may be another index's, which has it. */
  admitAbsence(): void {
    if (this.#known?.sure !== true) {
      throw new HushdexError('unavailable', 'no provider was found, but too few of the find URLs have answered to show that they lead to one index')
    }
  }

  #compare(wait: number): Promise<void> {
    this.#comparing ??= Promise.all(this.urls.map((url) => this.layout(url, wait).then((layout) => [[url, layout] as const], () => [])))
      .then((answers) => this.#decide(new Map(answers.flat())))
      .finally(() => {
        this.#comparing = undefined
        this.#comparedAt = performance.now()
      })
    return this.#comparing
  }

  async #decide(answers: Map<string, Layout>): Promise<void> {
    const named = [...answers].filter(([, { cluster }]) => cluster !== undefined)
    const [source, layout] = named[0] ?? [...answers][0] ?? []
    const agree = await Promise.all(this.urls.map(async (url) => answers.has(url) || (layout !== undefined && names(layout, url))))
    this.#doubted = layout !== undefined
    if (layout === undefined) return
    const other = named.find(([, { cluster }]) => cluster !== layout.cluster)
    const same = this.#known?.cluster === layout.cluster
    const sure = 2 * agree.filter(Boolean).length > this.urls.length || (same && this.#known?.sure === true)
    if (other !== undefined) throw new HushdexError('mixed-indexes', `${source} and ${other[0]}`)
    // It takes most of the URLs to move a client to another cluster, as after a reindex.
    this.#patient = this.#known !== undefined && !same && !sure
    if (this.#patient) throw new HushdexError('mixed-indexes', `${source} leads to another than it did, and too few of the others answer`)
    this.#known = { cluster: layout.cluster, mark: layout.mark, sure }
    this.#doubted = false
  }
}
