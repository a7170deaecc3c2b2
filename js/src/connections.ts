import type { Fetch } from './http.js'
import { type Tally, identityIn, nameOf } from './tally.js'

/**
 * Returns a `fetch` that ends its connections to a URL while that answers for another index. A balancer of TCP keeps each
 * to one server, so a busy reader would never reach its own index again. A browser drops the header, and keeps them.
 */
export function leavingOtherIndexes(fetch: Fetch, tally: Tally): Fetch {
  const foreign = new Set<string>()
  return async (url, init) => {
    const response = await fetch(url, foreign.has(url) ? { ...init, headers: { Connection: 'close' } } : init)
    const from = identityIn(response.headers)
    if (nameOf(from) === '' || tally.accepts(from)) foreign.delete(url)
    else foreign.add(url)
    return response
  }
}
