import { HushdexError } from './errors.js'

/** How long a URL that has left a cluster is suspect if it returns to it, and how long it then stays so. */
const lastsMs = 30_000
/** How many connections must lead to one cluster before a URL that has changed is believed. */
const probes = 16
/** Bounds what a server that makes up marks can have remembered. */
const maxLeft = 16

/** What a request that asked for its connection to be closed has shown. A browser does not pass that wish on. */
export interface Probe {
  mark: string | null
  closed: boolean
}

/** The cluster that a URL leads to, and when it was seen to have left others. */
interface Course {
  mark: string
  left: Map<string, number>
  /** Set from a change of cluster until probes have found only one. */
  unchecked: boolean
  /** Set from a sign of two clusters until probes on connections of their own have found only one. */
  doubted: boolean
  /** Lookups fail until then, and no probe is sent. */
  mixedUntil: number
}

/**
 * Finds a URL that has two indexes behind it, as a balancer may. One that has only moved to another does not go back.
 * A balancer of TCP keeps each connection to one index, so neither time nor answers on kept connections clear a URL.
 */
export class Alternation {
  readonly #urls = new Map<string, Course>()
  #probing: Promise<unknown> | undefined

  constructor(private readonly probe: (url: string) => Promise<Probe>) {}

  /** Takes the mark of a response, and when its request began. Returns whether the URL has changed clusters since it was last probed. */
  note(url: string, mark: string | null, asked: number): boolean {
    if (mark === null) return false
    const course = this.#urls.get(url) ?? { mark, left: new Map<string, number>(), unchecked: false, doubted: false, mixedUntil: 0 }
    this.#urls.set(url, course)
    if (course.mark === mark) return course.unchecked
    const now = performance.now()
    const left = course.left.get(mark)
    if (left !== undefined && asked < left) return true // a late response from before the move
    if (left !== undefined || course.left.size >= maxLeft) {
      course.doubted = true
      if (left === undefined || now - left < lastsMs) course.mixedUntil = now + lastsMs
      course.left.clear()
    }
    course.left.set(course.mark, now)
    course.mark = mark
    course.unchecked = true
    return true
  }

  /** Returns whether requests to a URL should close their connections, which may lead to an index that it has left. */
  doubts(url: string): boolean {
    return this.#urls.get(url)?.doubted === true
  }

  /** Probes a URL that has changed, if that is due. It must come before each request. */
  async settle(url: string): Promise<void> {
    const course = this.#urls.get(url)
    if (course?.unchecked !== true || performance.now() < course.mixedUntil) return
    await (this.#probing ??= Promise.all(Array.from({ length: probes }, () => this.probe(url).catch((): Probe => ({ mark: null, closed: false }))))
      .then((all) => {
        this.#judge(course, all.filter(({ mark }) => mark !== null))
      })
      .finally(() => (this.#probing = undefined)))
  }

  #judge(course: Course, answers: Probe[]): void {
    const [mark] = answers.map((answer) => answer.mark)
    if (mark === undefined || mark === null || performance.now() < course.mixedUntil) return
    if (answers.every((answer) => answer.mark === mark) && (mark === course.mark || course.doubted)) {
      course.mark = mark
      course.unchecked = false
      course.doubted &&= !answers.every(({ closed }) => closed)
    } else {
      course.doubted = true
      course.mixedUntil = performance.now() + lastsMs
    }
  }

  /** Throws if a URL has lately shown two clusters. */
  check(): void {
    for (const [url, { mixedUntil }] of this.#urls) {
      if (performance.now() < mixedUntil) throw new HushdexError('mixed-indexes', `${url} answers for several in turn`)
    }
  }
}
