import { type Bytes, join, malformed } from './codec.js'
import { HushdexError } from './errors.js'

export interface Reply {
  status: number
  /** The media type, without its parameters. */
  type: string
  headers: Headers
  body: Bytes
}

export type Fetch = (url: string, init: RequestInit) => Promise<Response>

/** Leaves out all that a server could have stored in the browser to know it again, and follows no redirect. */
const anonymous: RequestInit = { credentials: 'omit', referrerPolicy: 'no-referrer', redirect: 'error' }

/** Makes one request, and reads a body of up to `limit` bytes. It calls `heard` whenever some of that arrives. */
export async function request(fetch: Fetch, url: string, init: RequestInit, limit: number, heard?: () => void): Promise<Reply> {
  // A cached GET could mark the reader, by its ETag for one. A POST is never cached, and
  // there `no-store` would only make Chromium repeat the preflight before every lookup.
  const cache = init.method === 'POST' ? 'default' : 'no-store'
  try {
    return await read(await fetch(url, { ...anonymous, cache, ...init }), limit, heard)
  } catch (cause) {
    if (cause instanceof HushdexError) throw cause
    throw new HushdexError('unavailable', `${url} cannot be reached`, { cause })
  }
}

export async function read(response: Response, limit: number, heard?: () => void): Promise<Reply> {
  const chunks: Bytes[] = []
  const stream = response.body?.getReader()
  for (let size = 0; stream !== undefined; ) {
    heard?.()
    const { done, value } = await stream.read()
    if (done) break
    size += value.length
    if (size > limit) {
      await stream.cancel()
      throw malformed(`a response of over ${limit} bytes`)
    }
    chunks.push(value)
  }
  const type = response.headers.get('Content-Type')?.split(';')[0]?.trim().toLowerCase() ?? ''
  return { status: response.status, type, headers: response.headers, body: join(chunks) }
}
