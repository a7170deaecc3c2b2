import { abortable } from './async.js'
import { hasCode } from './errors.js'
import type { Lag } from './lag.js'

export const maxTries = 4
/** After this long, another try starts beside one that is silent. It allows for a mobile network. */
export const hedgeAfterMs = 1000
/** How often a lookup that waits for the link or for a trial looks again. */
export const lookEveryMs = 10

/** One request. It calls `heard` while its response arrives in time, since a second would tell the index that this reader is slow. */
type Attempt<T> = (tries: number, heard: () => void) => Promise<T>

/**
 * Decides when a client asks again. Copies would only add to the queue of a narrow link.
 * Directly, one lookup is repeated as a trial, and the others follow if that is quick. Through a relay, that would show the index which are one reader's.
 */
export class Retries {
  /** When the last trial began, and when one was last answered quickly. */
  #trialAt = -Infinity
  #quickAt = -Infinity

  constructor(private readonly lag: Lag, private readonly way: 'direct' | 'relay') {}

  /**
   * Returns the first success of a few tries. Only silence, or a failure that another server might not share, leads to another.
   * `since` is when the lookup began to wait.
   */
  run<T>(attempt: Attempt<T>, signal: AbortSignal, since = performance.now()): Promise<T> {
    let hedge: ReturnType<typeof setTimeout> | undefined
    let settled = false
    const first = new Promise<T>((resolve, reject) => {
      let [started, failed] = [0, 0]
      const lookIn = (ms: number): void => {
        clearTimeout(hedge)
        if (!settled && started < maxTries) hedge = setTimeout(look, ms)
      }
      const look = (): void => {
        const next = this.#next(since)
        if (next === 'wait') lookIn(lookEveryMs)
        else start(next === 'trial')
      }
      const start = (trial: boolean): void => {
        if (settled || started === maxTries) return
        const asked = performance.now()
        if (trial) this.#trialAt = asked
        const tried = attempt(started++, () => {
          lookIn(hedgeAfterMs)
        })
        lookIn(hedgeAfterMs)
        tried.then((result) => {
          if (trial && performance.now() - asked < hedgeAfterMs / 2) this.#quickAt = performance.now()
          resolve(result)
        }, (error: unknown) => {
          failed++
          since = performance.now()
          if (failed < maxTries && hasCode(error, 'unavailable', 'stale-pin')) start(trial)
          else reject(error instanceof Error ? error : new Error(String(error)))
        })
      }
      start(false)
    })
    return abortable(first, signal).finally(() => {
      settled = true
      clearTimeout(hedge)
    })
  }

  /** Returns what to do about a lookup that has had no answer since some time. */
  #next(since: number): 'copy' | 'trial' | 'wait' {
    if (performance.now() - since >= this.lag.allowance(since) || this.#quickAt > since) return 'copy'
    // A slow server looks just like a narrow link. But a relay takes in each answer whole, so only the link slows one.
    return this.way === 'direct' && this.#trialAt < since ? 'trial' : 'wait'
  }
}
