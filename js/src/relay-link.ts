import { abortable } from './async.js'
import { type Fetch, request } from './http.js'
import { Lag } from './lag.js'
import { hedgeAfterMs } from './retries.js'

/** Holds an encapsulated response of the smallest size. */
export const usualResponseSize = 17 * 1024
/** Ask `hushdex relay` for a response to OPTIONS that is as long as a usual answer. */
export const linkTestHeaders = { 'Hushdex-Link-Test': '1' }
/** A test of the link ends just before the lookups beside it would be repeated. */
const testMs = 0.9 * hedgeAfterMs

/**
 * Finds out whether the link to the relays is too narrow for a burst of connections.
 *
 * The index sees when each try comes. If it could move one lookup's tries by how it answers another, it would
 * learn that both are one reader's. So no answer counts here unless the relays' own test has shown a narrow link.
 */
export class RelayLink {
  /** Decides when tries begin. */
  readonly jammed = new Lag()

  /** `all` puts off timeouts, which the index does not see. */
  constructor(private readonly all: Lag, private readonly timeout: number) {}

  /** Takes the answer to a lookup that has waited since some time for its turn on a narrow link. */
  note(since: number): void {
    this.all.note(since)
    if (performance.now() - since >= hedgeAfterMs) this.jammed.note(since)
  }

  /** Is as in `Lag`, for the jams. */
  since(begun: number): number {
    return this.jammed.since(begun)
  }

  /** Returns whether any relay's own response of the usual size arrives in time. Quick failures show no jam either. */
  async isClear(fetch: Fetch, relays: readonly string[]): Promise<boolean> {
    const [asked, over] = [performance.now(), new AbortController()]
    const timer = setTimeout(() => {
      this.jammed.note(asked)
      over.abort()
    }, testMs)
    const init = { method: 'OPTIONS', headers: linkTestHeaders, signal: over.signal }
    const tests = relays.map((relay) => request(fetch, relay, init, usualResponseSize))
    const failed = Promise.all(tests.map((test) => test.catch(() => undefined)))
    await abortable(Promise.race(tests.map((test) => test.catch(() => failed))), over.signal).catch(() => undefined)
    clearTimeout(timer)
    const clear = !over.signal.aborted
    over.abort()
    return clear
  }

  /** Returns whether a lookup whose own timeout ends at some time may still send. */
  admitsTry(end: number): boolean {
    return performance.now() < end + this.jammed.allowance(end - this.timeout)
  }
}
