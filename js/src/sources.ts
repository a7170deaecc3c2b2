import { HushdexError } from './errors.js'
import { type Reply, isLoopback } from './http.js'

/**
 * If all URLs are on loopback, any may be a copy beside a tunnel to the index, or just a server that hangs.
 * So each has this long to answer before the first lookup, or half of a shorter timeout.
 */
export const localWaitMs = 1000

/** Keeps a reader that was given a local copy from sending lookups to the index itself. It is the twin of Go's client/sources.go. */
export class Sources {
  readonly #urls: readonly string[]
  readonly #kinds = new Set<'copy' | 'index'>()
  /** The URLs that have said what they are. */
  readonly #heard = new Set<string>()

  constructor(urls: readonly string[]) {
    this.#urls = urls
  }

  /** Takes a response to a request for the layout. */
  note(url: string, { status, headers }: Reply): void {
    const isCopy = headers.has('Hushdex-Copy')
    if (!isCopy && status !== 200) return
    this.#kinds.add(isCopy ? 'copy' : 'index')
    this.#heard.add(url)
  }

  /** Set until some URL has said what it is. */
  get silent(): boolean {
    return this.#heard.size === 0
  }

  /** Set while lookups must wait for some URL's layout. */
  get unsure(): boolean {
    return this.#urls.length > 1 && this.#kinds.size < 2 && (this.silent || this.#awaited() !== undefined)
  }

  get allLocal(): boolean {
    return this.#urls.every(isLoopback)
  }

  /** A copy that is not running cannot say what it is. So beside a copy every URL is awaited, and beside a remote URL any on loopback. */
  #awaited(): string | undefined {
    return this.#urls.find((url) => !this.#heard.has(url) && (this.#kinds.has('copy') || (isLoopback(url) && !this.allLocal)))
  }

  throwIfMixed(): void {
    if (this.#kinds.size < 2) return
    throw new HushdexError('mixed-indexes', 'one is a local copy, and the index itself would get some of the lookups: give only copies, or none')
  }

  /** Throws unless lookups may be sent. */
  check(): void {
    this.throwIfMixed()
    if (!this.unsure) return
    throw new HushdexError('unavailable', `no lookup is sent until ${this.#awaited() ?? 'a URL'} has said whether it is a local copy`)
  }
}
