import { HushdexError } from './errors.js'

/** How long a URL that has left a cluster is suspect if it returns to it, and how long it then stays so. */
const lastsMs = 30_000
/** Bounds what a server that makes up marks can have remembered. */
const maxLeft = 16

/** Finds a URL that has two indexes behind it, as a balancer may. One that has only moved to another does not go back. */
export class Alternation {
  /** The cluster that each URL leads to, and when it was seen to have left others. */
  readonly #urls = new Map<string, { mark: string; left: Map<string, number> }>()
  #relapse: { url: string; at: number } | undefined

  /** Takes the mark of a response, and when its request began. Returns whether the URL has changed clusters. */
  note(url: string, mark: string | null, asked: number): boolean {
    if (mark === null) return false
    const course = this.#urls.get(url) ?? { mark, left: new Map<string, number>() }
    this.#urls.set(url, course)
    if (course.mark === mark) return false
    const now = performance.now()
    for (const [cluster, at] of course.left) if (now - at >= lastsMs) course.left.delete(cluster)
    const left = course.left.get(mark)
    if (left !== undefined && asked < left) return true // a late response from before the move
    if (left !== undefined || course.left.size >= maxLeft) {
      this.#relapse = { url, at: now }
      course.left.clear()
    }
    course.left.set(course.mark, now)
    course.mark = mark
    return true
  }

  /** Throws if a URL has lately gone back to a cluster that it had just left. */
  check(): void {
    if (this.#relapse !== undefined && performance.now() - this.#relapse.at < lastsMs) {
      throw new HushdexError('mixed-indexes', `${this.#relapse.url} answers for several in turn`)
    }
  }
}
