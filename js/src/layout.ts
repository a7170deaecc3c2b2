import { malformed } from './codec.js'
import { HushdexError, statusError } from './errors.js'
import { type Fetch, request } from './http.js'
import { layoutPath } from './protocol.js'

const maxLayoutSize = 8 * 2 ** 20
/** The longest that a silent URL holds up the others. It allows for a first request to another continent. */
const compareWaitMs = 1000
const compareAgainAfterMs = 30_000

/** Returns the index's size, and its cluster's name unless the server is too old to give one. */
export async function fetchLayout(fetch: Fetch, url: string, signal: AbortSignal): Promise<{ keys: number; cluster: unknown }> {
  const reply = await request(fetch, url + layoutPath, { signal }, maxLayoutSize)
  if (reply.status !== 200) throw statusError(url, reply.status)
  const layout = (await new Response(reply.body).json().catch(() => null)) as { keys?: unknown; cluster?: unknown } | null
  if (typeof layout?.keys !== 'number') throw malformed(`is ${url} a find URL? It has no layout`)
  return { keys: layout.keys, cluster: layout.cluster }
}

/** Checks that several find URLs lead to one index. Any that do not answer are compared later, since a client must start while one is down. */
export class SameIndex {
  /** What lookups wait for. Once a comparison has found no difference, later ones run beside the lookups. */
  #verdict: Promise<void> | undefined
  #due = 0

  constructor(private readonly urls: string[], private readonly cluster: (url: string, timeout: number) => Promise<unknown>) {}

  async check(timeout: number): Promise<void> {
    if (this.urls.length > 1 && performance.now() >= this.#due) {
      this.#due = Infinity
      const verdict = this.#compare(Math.min(compareWaitMs, timeout / 4))
      this.#verdict ??= verdict
      verdict.catch(() => {
        this.#verdict = undefined
        this.#due = 0
      })
    }
    await this.#verdict
  }

  async #compare(timeout: number): Promise<void> {
    const all = await Promise.all(this.urls.map(async (url) => ({ url, cluster: await this.cluster(url, timeout).catch(() => undefined) })))
    const known = all.filter(({ cluster }) => cluster !== undefined)
    const [first] = known
    const other = known.find(({ cluster }) => cluster !== first?.cluster)
    if (first !== undefined && other !== undefined) throw new HushdexError('mixed-indexes', `${first.url} and ${other.url}`)
    if (known.length < all.length) this.#due = performance.now() + compareAgainAfterMs
  }
}
