import { readFileSync } from 'node:fs'

export const lookupType = 'application/vnd.hushdex.lookup'

export function hex(text: string): Uint8Array<ArrayBuffer> {
  return new Uint8Array(Buffer.from(text, 'hex'))
}

export function toHex(bytes: Uint8Array): string {
  return Buffer.from(bytes).toString('hex')
}

const page = readFileSync(new URL('../../docs/test-vectors.md', import.meta.url), 'utf8')

/** Returns the values of the lines with a name, under a heading of the published test vectors. */
export function vectors(heading: string, name: string): string[] {
  const section = page.split('\n## ').find((text) => text.startsWith(`${heading}\n`)) ?? ''
  return [...section.matchAll(new RegExp(`^${name} +(.+)$`, 'gm'))].map(([, value = '']) => value)
}

export function vector(heading: string, name: string): string {
  const [value] = vectors(heading, name)
  if (value === undefined) throw new Error(`no vector ${name} under ${heading}`)
  return value
}

/** Returns cases that the Go client is tested with too. */
export function sharedCases(name: string): unknown {
  return JSON.parse(readFileSync(new URL(`../../client/testdata/${name}.json`, import.meta.url), 'utf8'))
}

export const compact = (name: string): string => vector('`compact`', name)

export function frames(body: string, status = 200, type = lookupType): Response {
  return new Response(hex(body), { status, headers: { 'Content-Type': type } })
}

/** Returns a frame with no records, from an index of `keys` keys, which is a varint. All are in hex. */
export function frame(answers: string, keys = '00', records = '00'): string {
  const body = `0107${Buffer.from('compact').toString('hex')}01${keys}${records}${answers}`
  return (body.length / 2).toString(16).padStart(8, '0') + body
}

export type Respond = (init: RequestInit) => Response | Promise<Response>

/** Ways for an index to fail, with the reader's error. They are those of the Go client's tests. */
export const faults: Record<string, [Respond, string]> = {
  overloaded: [() => frames(frame('000100'), 429), 'overloaded'],
  unavailable: [() => frames(frame('000200'), 503), 'unavailable'],
  'too large': [() => frames(frame('000300'), 422), 'too-large'],
  "a proxy's 404": [() => frames('', 404, 'text/html'), 'unavailable'],
  "a proxy's 429": [() => frames('', 429, 'text/html'), 'overloaded'],
  'a page': [() => frames('', 200, 'text/html'), 'unavailable'],
  'an empty body': [() => frames(''), 'unavailable'],
  'cut short': [() => frames('0000010001'), 'unavailable'],
  'a vast frame': [() => frames('ffffffff'), 'unavailable'],
  garbage: [() => frames('000000020109'), 'bad-answer'],
  'no answer': [() => frames(frame('')), 'unavailable'],
  'a stray answer': [() => frames(frame('070000')), 'bad-answer'],
  'an unknown status': [() => frames(frame('000900')), 'bad-answer'],
  'a damaged value': [() => frames(compact('response').slice(0, -2) + '00'), 'bad-answer'],
}
