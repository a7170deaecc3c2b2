/** React Native's signals keep no reason, so ours are kept here. */
const reasons = new WeakMap<AbortSignal, Error>()

export function abortWith(controller: AbortController, reason: Error): void {
  if (!controller.signal.aborted) reasons.set(controller.signal, reason)
  controller.abort()
}

function reasonOf(signal: AbortSignal): Error {
  return reasons.get(signal) ?? (signal.reason as Error | undefined) ?? Object.assign(new Error('the lookup was aborted'), { name: 'AbortError' })
}

export function throwIfAborted(signal: AbortSignal | undefined): void {
  if (signal?.aborted === true) throw reasonOf(signal)
}

/** Settles as `work` does, or rejects as soon as the signal is aborted. */
export function abortable<T>(work: Promise<T>, signal: AbortSignal): Promise<T> {
  return new Promise((resolve, reject) => {
    const abort = (): void => {
      reject(reasonOf(signal))
    }
    if (signal.aborted) abort()
    signal.addEventListener('abort', abort)
    void work.then(resolve, reject).finally(() => {
      signal.removeEventListener('abort', abort)
    })
  })
}

/** Resolves once a condition holds after some job has ended, or all have. The others go on. */
export async function untilEnough(jobs: Promise<unknown>[], enough: () => boolean): Promise<void> {
  await new Promise<unknown>((resolve) => {
    const look = (): void => {
      if (enough()) resolve(undefined)
    }
    void Promise.all(jobs.map((job) => job.then(look, look))).then(resolve)
  })
}

export function sleep(ms: number, signal: AbortSignal): Promise<void> {
  return abortable(new Promise((resolve) => setTimeout(resolve, ms)), signal)
}

/** Keeps a fetched value until it expires, by `performance.now()`. Callers that find none share one fetch. */
export class Cached<T> {
  #value: Promise<T> | undefined
  expires = 0
  /** Set while a fetch is under way. */
  pending = false

  constructor(private readonly fetch: () => Promise<{ value: T; expires: number }>) {}

  get(): Promise<T> {
    if (this.#value === undefined || performance.now() >= this.expires) {
      this.expires = Infinity
      this.pending = true
      this.#value = this.fetch().then(
        ({ value, expires }) => {
          this.expires = expires
          this.pending = false
          return value
        },
        (error: unknown) => {
          this.expires = 0
          this.pending = false
          throw error
        },
      )
    }
    return this.#value
  }
}

/** How long a job may wait: until the signal ends it, and in order until `stale`, by `performance.now()`. */
export interface Patience {
  signal: AbortSignal
  stale: number
}

/**
 * Runs a bounded number of jobs at once, in the order given. While the oldest is stale the
 * newest goes first, or under lasting overload each would start when its time is nearly up.
 */
export class Limiter {
  readonly #waiting = new Set<{ start: () => void; stale: number }>()

  constructor(private free: number) {}

  async run<T>(job: () => Promise<T>, patience?: Patience): Promise<T> {
    throwIfAborted(patience?.signal)
    if (this.free > 0) this.free--
    else await this.#turn(patience)
    try {
      return await job()
    } finally {
      const [oldest] = this.#waiting
      const next = oldest !== undefined && performance.now() >= oldest.stale ? [...this.#waiting].at(-1) : oldest
      if (next === undefined) {
        this.free++
      } else {
        this.#waiting.delete(next)
        next.start()
      }
    }
  }

  /** Starts all jobs that wait, and lets later ones start at once. */
  lift(): void {
    this.free = Infinity
    for (const { start } of this.#waiting) start()
    this.#waiting.clear()
  }

  #turn(patience?: Patience): Promise<void> {
    return new Promise((start, reject) => {
      const waiter = { start, stale: patience?.stale ?? Infinity }
      this.#waiting.add(waiter)
      patience?.signal.addEventListener('abort', () => {
        if (this.#waiting.delete(waiter)) reject(reasonOf(patience.signal))
      })
    })
  }
}
