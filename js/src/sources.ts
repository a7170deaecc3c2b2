import { HushdexError } from './errors.js'
import { type Reply, isLoopback } from './http.js'
import type { Layout } from './layout.js'
import { sha256 } from './open.js'

/**
 * If all URLs are on loopback, any may be a copy beside a tunnel to the index, or just a server that hangs.
 * So each has this long to answer before the first lookup, or half of a shorter timeout.
 */
export const localWaitMs = 1000

/** Reports whether a URL is where a copy listens by default. */
const hasCopysPort = (url: string): boolean => /^http:.*:7380$/i.test(url)

/** What sets a copy's URL apart from most of an index's: it is usually on loopback or on its own port, and a copy serves no HTTPS. */
const copyTraits = [isLoopback, hasCopysPort, (url: string): boolean => /^http:/i.test(url)]

/** Is how a layout's `away` names a URL. */
async function digestOf(url: string): Promise<string> {
  const sum = await sha256(new TextEncoder().encode(url))
  return Array.from(sum.subarray(0, 8), (byte) => byte.toString(16).padStart(2, '0')).join('')
}

/** Refuses a find URL that may be a copy's. A relay would take its lookups to the index, and asking the URL could reach that too. */
export function checkBesideRelay(urls: readonly string[]): void {
  if (!copyTraits.some((has) => urls.some(has))) return
  throw new TypeError('index may be a local copy, and with a relay every lookup would go to the index instead: give only one of the two')
}

/** Keeps a reader that was given a local copy from sending lookups to the index itself. It is the twin of Go's client/sources.go. */
export class Sources {
  readonly #urls: readonly string[]
  readonly #kinds = new Set<'copy' | 'index'>()
  /** The URLs that have said what they are. */
  readonly #heard = new Set<string>()
  /** The URLs that a layout has named as the index's own. */
  readonly #listed = new Set<string>()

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

  /** Takes a layout's word for which URLs are the index's own, except where an index could guess a copy's. */
  async noteListed({ urls, away }: Layout): Promise<void> {
    for (const url of this.#urls) {
      if (!this.#setApart(url) || isLoopback(url) || hasCopysPort(url)) continue
      if (urls.includes(url) || away.includes(await digestOf(url))) this.#listed.add(url)
    }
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

  /** A copy that is not running cannot say what it is. So beside a copy every URL is awaited, and otherwise any that is set apart. */
  #awaited(): string | undefined {
    return this.#urls.find((url) => !this.#heard.has(url) && (this.#kinds.has('copy') || this.#setApart(url)))
  }

  /** Reports whether a URL is not listed, and has a copy's trait which another lacks. */
  #setApart(url: string): boolean {
    return !this.#listed.has(url) && copyTraits.some((has) => has(url) && !this.#urls.every(has))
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
