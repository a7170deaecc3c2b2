/** How long a URL's slowest answer is held against it. */
const memoryMs = 60_000
/** The same for its first probe, which may have been slow only because the client was. This doubles with each further one. */
const probeMemoryMs = 500
/** The quickest of so many probes shows how far away a URL is. */
const enoughProbes = 3
/** Any machine stands still for so long now and then. */
const marginMs = 20

/** How long one URL takes to begin its answers. All times are by `performance.now()`. */
class Delay {
  /** Set while a probe is under way. */
  probing = false
  #quickest: number | undefined
  #slowest = { ms: 0, until: -Infinity }
  #probes = 0

  /** Takes the time to an answer. */
  note(ms: number, lastsMs = memoryMs): void {
    if (ms < (this.#quickest ?? Infinity)) this.#quickest = ms
    if (ms >= this.expected()) this.#slowest = { ms, until: performance.now() + lastsMs }
  }

  /** Takes the time that a probe took, or Infinity if it failed. */
  noteProbe(ms: number): void {
    this.note(ms, Math.min(probeMemoryMs * 2 ** this.#probes++, memoryMs))
  }

  /** Goes by the slowest recent answer, since a server that pauses is quick in between. It is 0 for a URL that is worth a probe in any case. */
  expected(): number {
    if (performance.now() < this.#slowest.until) return this.#slowest.ms
    return this.#probes < enoughProbes ? 0 : this.#quickest ?? 0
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
    other.noteProbe(await this.probe(this.#delays.indexOf(other)).then(() => performance.now() - asked, () => Infinity))
    other.probing = false
  }
}
