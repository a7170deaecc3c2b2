import type { Fetch } from './http.js'
import { type Tally, identityIn, nameOf } from './tally.js'

/** Node takes a turn to free a connection after its response, and gives each request the first that is free. */
const connectionsFreed = (): Promise<unknown> => new Promise((resolve) => setTimeout(resolve))

/**
 * Returns a `fetch` that ends a connection which has answered for another index. A balancer of TCP keeps each to one server,
 * so a busy reader would never reach its own index again. A browser drops the header, and keeps them.
 * A request of its own ends the connection, since a lookup with the header would as often end one to the right index.
 */
export function leavingOtherIndexes(fetch: Fetch, tally: Tally): Fetch {
  const foreign = new Set<string>()
  return async (url, init) => {
    if (foreign.delete(url)) {
      await connectionsFreed()
      const ending = { ...init, method: 'GET', body: null, cache: 'no-store', headers: { Connection: 'close' } } as const
      await fetch(url, ending).then((response) => response.body?.cancel()).catch(() => undefined)
      await connectionsFreed()
    }
    const response = await fetch(url, init)
    const from = identityIn(response.headers)
    if (nameOf(from) !== '' && !tally.accepts(from)) foreign.add(url)
    return response
  }
}
