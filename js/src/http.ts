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

/** Takes how many bytes of a body have come, the first of them, and the response's headers. */
export type Heard = (size: number, start: Bytes | undefined, headers: Headers) => void

/** A frame begins with the length of its rest. */
const lengthSize = 4
/** How long a frame must have been arriving before its rate counts. */
const rateKnownAfterMs = 250

/** Passes on word of a lookup's frame, unless at its rate it would arrive after `end`, by `performance.now()`. */
export function whileInTime(heard: () => void, end: number): Heard {
  let began = 0
  return (size, start) => {
    const now = performance.now()
    if (start === undefined) began = now
    const whole = start === undefined || start.length < lengthSize ? 0 : lengthSize + new DataView(start.buffer, start.byteOffset).getUint32(0)
    if (now - began < rateKnownAfterMs || began + ((now - began) * whole) / size < end) heard()
  }
}

/** Leaves out all that a server could have stored in the browser to know it again, and follows no redirect. */
const anonymous: RequestInit = { credentials: 'omit', referrerPolicy: 'no-referrer', redirect: 'error' }

/** Makes one request, and reads a body of up to `limit` bytes. It calls `heard` whenever some of that arrives. */
export async function request(fetch: Fetch, url: string, init: RequestInit, limit: number, heard?: Heard): Promise<Reply> {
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

export async function read(response: Response, limit: number, heard?: Heard): Promise<Reply> {
  const chunks: Bytes[] = []
  const note = response.ok ? heard : undefined
  let size = 0
  note?.(size, undefined, response.headers)
  for await (const chunk of chunksOf(response)) {
    size += chunk.length
    if (size > limit) throw malformed(`a response of over ${limit} bytes`)
    chunks.push(chunk)
    if (size - chunk.length < lengthSize && chunks.length > 1) chunks.push(join(chunks.splice(0))) // so that the first holds a frame's length
    note?.(size, chunks[0], response.headers)
  }
  const type = response.headers.get('Content-Type')?.split(';')[0]?.trim().toLowerCase() ?? ''
  return { status: response.status, type, headers: response.headers, body: join(chunks) }
}

async function* chunksOf(response: Response): AsyncGenerator<Bytes> {
  const stream = response.body?.getReader()
  if (stream === undefined) { // as in React Native, which has the whole body by now
    yield new Uint8Array(await response.arrayBuffer())
    return
  }
  try {
    for (let next = await stream.read(); !next.done; next = await stream.read()) yield next.value
  } finally {
    await stream.cancel()
  }
}

/** Reports whether a URL's host is this machine. */
export function isLoopback(url: string): boolean {
  return /^(localhost|\[::1\]|127(\.\d+){3})$/.test(new URL(url).hostname)
}

/** Reports whether a URL is of plain HTTP beyond loopback. */
export function isExposed(url: string): boolean {
  return /^http:/i.test(url) && !isLoopback(url)
}
