/** A URL is judged by the last few seconds in which it answered, once there are enough of those, and for a minute. */
const [secondMs, enoughSeconds, mostSeconds, memoryMs] = [1000, 3, 5, 60_000]
/** Any machine stands still for so long now and then. */
const marginMs = 20

/** How long one URL takes to begin its answers. All times are by `performance.now()`. */
class Delay {
  /** Set while a probe is under way. */
  probing = false
  #quickest = Infinity
  /** The slowest answer of each second, since a server that pauses is quick in between. The newest is first, and began at `#since`. */
  #slowest: number[] = []
  #since = -Infinity

  /** Takes the time to an answer, or Infinity for a failure. */
  note(ms: number): void {
    if (performance.now() - this.#since >= secondMs) {
      this.#slowest = [0, ...this.#slowest].slice(0, mostSeconds)
      this.#since = performance.now()
    }
    this.#slowest[0] = Math.max(this.#slowest[0] ?? 0, ms)
    this.#quickest = Math.min(this.#quickest, ms)
  }

  /** Goes by the median second, since one slow answer may be the client's own doing. It is 0 for a URL of which too little is known. */
  expected(): number {
    const age = performance.now() - this.#since
    const known = this.#slowest.length >= enoughSeconds
    const median = known ? [...this.#slowest].sort((a, b) => a - b)[(this.#slowest.length - 1) >> 1] ?? 0 : 0
    if (age < secondMs) return Math.max(median, this.#slowest[0] ?? 0)
    if (age < memoryMs || !known) return median
    return Number.isFinite(this.#quickest) ? this.#quickest : 0
  }
}

/**
 * Chooses the find URL to ask first. A client keeps to one, so that it needs few connections, until that fails or another is over twice as quick.
 * It moves only after a probe has shown that, so no lookup is spent on a URL that is dead or far, or that shares a slow link.
 */
export class Preference {
  /** The place of that URL in the list. */
  place: number
  readonly #delays: Delay[]

  /** `probe` asks the URL at a place for an empty answer, and fails unless that could serve lookups. */
  constructor(count: number, private readonly probe: (place: number) => Promise<void>) {
    this.place = Math.floor(Math.random() * count)
    this.#delays = Array.from({ length: count }, () => new Delay())
  }

  /** Times a request to the URL at a place, which calls `heard` as its answer arrives. */
  async watch<T>(place: number, request: (heard: () => void) => Promise<T>): Promise<T> {
    const asked = performance.now()
    let took: number | undefined
    let timer: ReturnType<typeof setTimeout> | undefined
    /** Calls `then` if the request comes to take twice as long as the URL that `rival` names would. */
    const whenLate = (rival: () => Delay | undefined, then: (other: Delay) => void): void => {
      const other = rival()
      if (other === undefined || this.place !== place) return
      const left = 2 * other.expected() + marginMs - (took ?? performance.now() - asked)
      if (left <= 0) then(other)
      else if (took === undefined && left < memoryMs) timer = setTimeout(whenLate, left, rival, then)
    }
    const end = (): void => {
      if (took !== undefined) return
      clearTimeout(timer)
      took = performance.now() - asked
      this.#delays[place]?.note(took)
    }
    whenLate(() => this.#bestBesides(place), (other) => void this.#measure(other).then(() => {
      whenLate(() => other, () => (this.place = this.#delays.indexOf(other)))
    }))
    return request(end).finally(end)
  }

  /** Of equals it returns any, so that the clients which leave one URL spread over the rest. */
  #bestBesides(place: number): Delay | undefined {
    const others = this.#delays.filter((other, at) => at !== place && !other.probing)
    const least = Math.min(...others.map((other) => other.expected()))
    const best = others.filter((other) => other.expected() <= least)
    return best[Math.floor(Math.random() * best.length)]
  }

  async #measure(other: Delay): Promise<void> {
    const asked = performance.now()
    other.probing = true
    other.note(await this.probe(this.#delays.indexOf(other)).then(() => performance.now() - asked, () => Infinity))
    other.probing = false
  }
}
