import { malformed } from './codec.js'
import { statusError } from './errors.js'
import type { Reply } from './http.js'
import { type Identity, identityIn } from './tally.js'

export const maxLayoutSize = 8 * 2 ** 20

export interface Layout {
  keys: number
  from: Identity
  /** The URLs of the index's servers, and the digests of those that are not in use. */
  urls: unknown[]
  away: unknown[]
  /** Set if its response named no index in a header, as behind a proxy that drops those. Its answers will not either. */
  bare: boolean
}

function text(value: unknown): string {
  return typeof value === 'string' ? value : ''
}

export async function layoutIn(url: string, reply: Reply): Promise<Layout> {
  if (reply.status !== 200) throw statusError(url, reply.status)
  const layout = (await new Response(reply.body).json().catch(() => null)) as Partial<Record<'keys' | 'cluster' | 'index' | 'groups' | 'away', unknown>> | null
  if (typeof layout?.keys !== 'number') throw malformed(`is ${url} a find URL? It has no layout`)
  const [urls, away] = [[layout.groups].flat(2), [layout.away].flat()]
  return { keys: layout.keys, urls, away, from: { cluster: text(layout.cluster), index: text(layout.index) }, bare: identityIn(reply.headers).cluster === '' }
}
