import { malformed } from './codec.js'
import { statusError } from './errors.js'
import type { Reply } from './http.js'
import { type Identity, identityIn } from './tally.js'

export const maxLayoutSize = 8 * 2 ** 20

export interface Layout {
  keys: number
  from: Identity
  /** Set if its response named no index in a header, as behind a proxy that drops those. Its answers will not either. */
  bare: boolean
}

function text(value: unknown): string {
  return typeof value === 'string' ? value : ''
}

export async function layoutIn(url: string, reply: Reply): Promise<Layout> {
  if (reply.status !== 200) throw statusError(url, reply.status)
  const layout = (await new Response(reply.body).json().catch(() => null)) as Partial<Record<'keys' | 'cluster' | 'index', unknown>> | null
  if (typeof layout?.keys !== 'number') throw malformed(`is ${url} a find URL? It has no layout`)
  return { keys: layout.keys, from: { cluster: text(layout.cluster), index: text(layout.index) }, bare: identityIn(reply.headers).cluster === '' }
}
