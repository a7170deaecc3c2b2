import { HushdexError } from './errors.js'

/** What a server says of where its answers come from. Both are empty while it is starting. */
export interface Identity {
  /** Changes whenever positions start again, as at a reindex. */
  cluster: string
  /** Set only if the cluster has taken over the name of an earlier one. */
  index: string
}

export const nameless: Identity = { cluster: '', index: '' }

export function identityIn(headers: Headers): Identity {
  return { cluster: headers.get('Hushdex-Cluster') ?? '', index: headers.get('Hushdex-Index') ?? '' }
}

/** Returns the index's name, which may be empty. */
export function nameOf({ cluster, index }: Identity): string {
  return index === '' ? cluster : index
}

/** An older relay passes on only the cluster. */
function sameIndex(a: Identity, b: Identity): boolean {
  return nameOf(a) === nameOf(b) || (a.cluster !== '' && a.cluster === b.cluster)
}

function quoted(identity: Identity): string {
  return JSON.stringify(nameOf(identity).slice(0, 16))
}

/**
 * Keeps a reader to one index for life. That is the one that it was told to expect, or else the one that over half of its
 * URLs have themselves named. In the second case it stops for good if any of them ever names another. It is the twin of Go's lookup.Tally.
 */
export class Tally {
  readonly expects: boolean
  readonly #urls: Set<string>
  /** The reader's index, once that is known. */
  #index: Identity | undefined
  #mixed: HushdexError | undefined
  /** The first identity with a name. */
  #first: { url: string; from: Identity } | undefined
  /** The URLs that have given that name, and those that have served without any, as an old release does. */
  readonly #named = new Set<string>()
  readonly #nameless = new Set<string>()

  constructor(urls: readonly string[], expect = '') {
    this.#urls = new Set(urls)
    this.expects = expect !== ''
    // One URL is a majority, whatever it turns out to say.
    if (this.expects || this.#urls.size === 1) this.#index = { cluster: expect, index: expect }
  }

  /** Set until enough URLs have answered. */
  get unsure(): boolean {
    return this.#index === undefined && this.#mixed === undefined
  }

  get stopped(): boolean {
    return this.#mixed !== undefined
  }

  /** The URLs that have not named the index. */
  get unheard(): string[] {
    return [...this.#urls].filter((url) => !this.#named.has(url))
  }

  /** Takes what a URL has said of itself. An identity without a name may be noted only if it came with a layout or a key. */
  note(url: string, from: Identity): void {
    if (this.expects || this.#mixed !== undefined || !this.#urls.has(url)) return
    if (nameOf(from) === '') {
      if (2 * this.#nameless.add(url).size > this.#urls.size && this.#first === undefined) this.#index = nameless
      return
    }
    const first = (this.#first ??= { url, from })
    if (sameIndex(from, first.from)) this.#index = 2 * this.#named.add(url).size > this.#urls.size ? first.from : undefined
    else this.#mixed = new HushdexError('mixed-indexes', `${first.url} named ${quoted(first.from)}, and ${url} named ${quoted(from)}: make a new client, and tell it which to expect`)
  }

  throwIfStopped(): void {
    if (this.#mixed !== undefined) throw this.#mixed
  }

  /** Returns the reader's index, and throws unless that is known. */
  index(): Identity {
    this.throwIfStopped()
    if (this.#index !== undefined) return this.#index
    throw new HushdexError('unavailable', 'too few of the URLs have answered to show that over half lead to one index: with `expect`, one is enough')
  }

  /** Returns whether an answer is of the reader's index, or the URLs give no name to compare. It changes nothing. */
  accepts(from: Identity): boolean {
    return this.#mixed === undefined && this.#index !== undefined && (sameIndex(from, this.#index) || nameOf(this.#index) === '')
  }

  /** Throws unless it accepts an answer. */
  check(url: string, from: Identity): void {
    const index = this.index()
    if (this.accepts(from)) return
    throw new HushdexError('unavailable', nameOf(from) === ''
      ? `${url} names no index, as when it is still starting`
      : `${url} answered for another index: ${quoted(from)}, and not ${quoted(index)}`)
  }
}
