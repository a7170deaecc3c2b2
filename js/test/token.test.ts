import assert from 'node:assert/strict'
import { test } from 'node:test'
import { Hushdex } from 'hushdex'
import { compact, frames, hex } from './fixtures.js'

const token = `hdxr_${'A'.repeat(52)}`
const multihash = hex(compact('multihash'))

/** Returns a `fetch` for an index that takes only `token`, and the `Authorization` of each request. */
function privateIndex(): { fetch: (url: string, init: RequestInit) => Promise<Response>; seen: (string | null)[] } {
  const seen: (string | null)[] = []
  const fetch = async (url: string, init: RequestInit): Promise<Response> => {
    seen.push(new Headers(init.headers).get('Authorization'))
    if (seen.at(-1) !== `Bearer ${token}`) return new Response('', { status: 401 })
    return url.endsWith('/layout') ? Response.json({ keys: 50_000_000 }) : await Promise.resolve(frames(compact('response')))
  }
  return { fetch, seen }
}

test('a token opens a private index, and its lack is named', async () => {
  const options = { index: 'https://index.invalid', fetch: privateIndex().fetch }
  assert.equal((await new Hushdex({ ...options, token }).find(multihash)).length, 1)
  await assert.rejects(new Hushdex(options).find(multihash), { code: 'unauthorized' })
})

test('a token never goes to a relay', async () => {
  const { fetch, seen } = privateIndex()
  await assert.rejects(new Hushdex({ index: 'https://index.invalid', relay: 'https://relay.invalid', token, fetch, timeout: 200 }).find(multihash))
  assert.deepEqual(new Set(seen), new Set([null]))
})

test('a token is neither sent in the clear nor quoted', () => {
  for (const options of [{ index: 'http://index.invalid', token }, { index: 'https://index.invalid', token: `${token}!` }]) {
    assert.throws(() => new Hushdex(options), (error: Error) => error instanceof TypeError && !error.message.includes(token))
  }
})

test("a URL's password is refused, and not quoted", () => {
  for (const url of ['https://me:secret@a.invalid', 'http://:secret@a.invalid/x', 'https://me:secret/#@a.invalid', 'me:secret@a.invalid', 'https:/me:secret@a.invalid']) {
    for (const options of [{ index: url }, { relay: url }]) {
      assert.throws(() => new Hushdex(options), (error: Error) => error instanceof TypeError && error.message.includes('a.invalid') && !error.message.includes('secret'), url)
    }
  }
})
