import assert from 'node:assert/strict'
import { test } from 'node:test'
import { setImmediate, setTimeout } from 'node:timers/promises'
import { BHttpEncoder } from 'bhttp-ts'
import { AEAD_AES_128_GCM, CipherSuite, KDF_HKDF_SHA256, KEM_DHKEM_X25519_HKDF_SHA256 } from 'hpke'
import { Hushdex, type Options } from 'hushdex'
import { KeyConfig, OHTTPServer } from 'ohttp-ts'
import { type Respond, compact, faults, frame, frames, hex, toHex, vector } from './fixtures.js'

const relay = 'https://relay.invalid/path'
const multihash = hex(compact('multihash'))
const suite = new CipherSuite(KEM_DHKEM_X25519_HKDF_SHA256, KDF_HKDF_SHA256, AEAD_AES_128_GCM)
const key = await KeyConfig.generate(suite, 7)
const pinOf = (id: number): string => `hdx1.22.${Buffer.from([id, ...key.publicKey]).toString('base64url')}`
const keyProblem = { type: 'https://iana.org/assignments/http-problem-types#ohttp-key' }

/** Returns a client of a relay with a gateway behind it, the requests that this opened, and how often it gave its key. */
function client(respond: Respond, options: Options = { pin: pinOf(7) }, firstKeyId = 7): { index: Hushdex; opened: string[]; keysGiven: () => number; fetch: NonNullable<Options['fetch']> } {
  const opened: string[] = []
  const posted = new Set<string>()
  let keysGiven = 0
  const fetch = async (url: string, init: RequestInit): Promise<Response> => {
    assert.deepEqual([url, init.credentials, init.redirect, init.cache], [relay, 'omit', 'error', init.method === 'POST' ? 'default' : 'no-store'])
    if (init.method !== 'POST') {
      const offered = keysGiven++ === 0 && firstKeyId !== key.keyId ? await KeyConfig.generate(suite, firstKeyId) : key
      const headers = { 'Content-Type': 'application/ohttp-keys', 'Hushdex-Prefix-Bits': '22', 'Hushdex-Cluster': 'one', 'Cache-Control': `max-age=${offered === key ? 60 : 0}` }
      return new Response(KeyConfig.serializeMultiple([offered]), { headers })
    }
    const sealed = init.body as Uint8Array
    assert.ok(!posted.has(toHex(sealed)), 'a sealed request was sent twice')
    posted.add(toHex(sealed))
    if (sealed[0] !== key.keyId) return Response.json(keyProblem, { status: 400 })
    const { request, context } = await new OHTTPServer([key]).decapsulate(sealed)
    opened.push(toHex(request))
    const response = await context.encryptResponse(await new BHttpEncoder().encodeResponse(await respond(init)))
    return frames(toHex(response), 200, 'message/ohttp-res')
  }
  return { index: new Hushdex({ index: 'https://index.invalid', relay, fetch, ...options }), opened, keysGiven: () => keysGiven, fetch }
}

test('a request is the published one, whatever sizes the index claims', async () => {
  const sizes = ['01', '808080808001', '00']
  for (const options of [{ pin: pinOf(7) }, {}]) {
    let asked = 0
    const { index, opened, keysGiven } = client(() => frames(asked < 3 ? frame('000000', sizes[asked++]) : compact('response')), options)
    for (const records of [0, 0, 0, 1]) assert.equal((await index.find(multihash)).length, records)
    assert.deepEqual(new Set(opened), new Set([vector('Through a relay', 'binary request')]))
    assert.equal(keysGiven(), 'pin' in options ? 0 : 1)
  }
})

for (const [name, [respond, code]] of Object.entries(faults)) {
  test(`${name} through a relay is never an empty answer`, async () => {
    const { index, opened } = client(respond)
    await assert.rejects(index.find(multihash), { code })
    assert.equal(new Set(opened).size, 1)
    assert.equal(opened.length, code === 'unavailable' ? 4 : 1)
  })
}

test('a stale pin is never replaced', async () => {
  const { index, keysGiven } = client(() => frames(compact('response')), { pin: pinOf(8) })
  await assert.rejects(index.find(multihash), { code: 'stale-pin' })
  assert.equal(keysGiven(), 0)
})

test("a lookup outlasts a relay's pin that is out of date", async () => {
  const { index, keysGiven } = client(() => frames(compact('response')), {}, 8)
  assert.equal((await index.find(multihash)).length, 1)
  assert.equal(keysGiven(), 2)
})

test('a relay cannot answer for the index', async () => {
  const answers: [() => Response, string][] = [
    [() => frames(frame('000000')), 'unavailable'], [() => frames('00'.repeat(64), 200, 'message/ohttp-res'), 'bad-answer'], [() => frames('', 429), 'overloaded'],
  ]
  for (const [answer, code] of answers) {
    await assert.rejects(new Hushdex({ relay, pin: pinOf(7), fetch: () => Promise.resolve(answer()) }).find(multihash), { code })
  }
  await assert.rejects(new Hushdex({ relay, fetch: () => Promise.resolve(frames('', 405)) }).find(multihash), /give a pin/)
})

test('a relay of plain HTTP must be on loopback, or be allowed', () => {
  for (const host of ['relay.example', '10.0.0.1', '127.0.0.1.example', 'localhost.example', 'localhost@relay.example', '[::2]', '0.0.0.0']) {
    assert.throws(() => new Hushdex({ relay: `HTTP://${host}:1/` }), /plain HTTP/)
    assert.ok(new Hushdex({ relay: `http://${host}:1/`, allowPlainHttp: true }))
  }
  for (const host of ['localhost', '127.0.0.1', '127.8.9.10', '[::1]']) assert.ok(new Hushdex({ relay: `http://${host}:1/` }))
})

test('a slow reader asks once', async (t) => {
  t.mock.timers.enable({ apis: ['setTimeout'] })
  let posts = 0
  let piecesLeft = 4
  const pull = async (body: ReadableStreamDefaultController<Uint8Array>): Promise<void> => {
    await setImmediate()
    t.mock.timers.tick(900)
    if (piecesLeft-- > 0) body.enqueue(new Uint8Array(64))
    else body.close()
  }
  const fetch = (): Promise<Response> => {
    posts++
    return Promise.resolve(new Response(new ReadableStream({ pull }, { highWaterMark: 0 }), { headers: { 'Content-Type': 'message/ohttp-res' } }))
  }
  await assert.rejects(new Hushdex({ relay, pin: pinOf(7), fetch, timeout: 60_000 }).find(multihash), { code: 'bad-answer' })
  assert.equal(posts, 1)
})

/** Returns a client of two relays, of which `other` takes the second one's requests, and the number of lookups that it was sent. */
function twoRelays(other: (next: () => Promise<Response>) => Promise<Response>, options: Options): { index: Hushdex; sent: () => number } {
  const { fetch: working } = client(() => frames(compact('response')))
  let sent = 0
  const fetch = (url: string, init: RequestInit): Promise<Response> => {
    const next = (): Promise<Response> => working(relay, init)
    if (url === relay) return next()
    assert.equal(url, 'https://other.invalid')
    if (init.method === 'POST') sent++
    return other(next)
  }
  return { index: new Hushdex({ index: 'https://index.invalid', relay: ['https://other.invalid', relay], fetch, ...options }), sent: () => sent }
}

for (const [fault, dead, noticedMs] of [
  ['refuses', () => Promise.reject(new TypeError('refused')), 0], ['is frozen', () => new Promise<Response>(() => undefined), 2100],
] as const) {
  test(`a reader leaves a relay that ${fault}, and returns to it`, async () => {
    await Promise.all([{ pin: pinOf(7) }, {}].map(async (options) => {
      let down = false
      const { index, sent } = twoRelays((next) => (down ? dead() : next()), options)
      if (!('pin' in options)) await index.find(multihash) // it must have heard both once
      down = true
      const lookUp = async (): Promise<number> => {
        const before = sent()
        for (const found of await Promise.all(Array.from({ length: 30 }, () => index.find(multihash)))) assert.equal(found.length, 1)
        return sent() - before
      }
      await lookUp()
      await setTimeout(noticedMs)
      assert.equal(await lookUp(), 0)
      down = false
      await setTimeout(3000)
      await lookUp()
      assert.ok((await lookUp()) > 0)
    }))
  })
}

test('a first lookup finds the one live relay among many', async () => {
  const { fetch: working } = client(() => frames(compact('response')))
  const fetch = (url: string, init: RequestInit): Promise<Response> => (url === relay ? working(url, init) : Promise.reject(new TypeError('refused')))
  const relays = [relay, ...Array.from({ length: 7 }, (_, i) => `https://dead${String(i)}.invalid`)]
  for (let reader = 0; reader < 20; reader++) {
    assert.equal((await new Hushdex({ relay: relays, pin: pinOf(7), fetch, timeout: 60_000 }).find(multihash)).length, 1)
  }
})

test('relays of two indexes are refused', async () => {
  const { index } = twoRelays(async (next) => {
    const response = await next()
    response.headers.set('Hushdex-Cluster', 'another')
    return response
  }, {})
  await assert.rejects(index.find(multihash), { code: 'mixed-indexes' })
})

test('an empty list of relays does not send lookups past them', () => {
  assert.throws(() => new Hushdex({ index: 'https://index.invalid', relay: [] }), TypeError)
})

const retried = { 'Hushdex-Retries': '1' }

/** Returns a client of a relay that passes each request on once, and the requests that the index opened. `link` carries the index's responses. */
function behindOurRelay(respond: Respond, link: (response: Response) => Promise<Response>, about: Record<string, string> = {}): ReturnType<typeof client> {
  const behind = client(respond)
  const taken = new Set<string>()
  const fetch = async (url: string, init: RequestInit): Promise<Response> => {
    if (init.method === 'OPTIONS') return new Response(null, { status: 204, headers: { ...retried, ...about } })
    const before = taken.size
    if (taken.add(toHex(init.body as Uint8Array)).size === before) return new Response(null, { status: 409, headers: retried })
    const response = await behind.fetch(url, init)
    if (new Headers(init.headers).get('Accept') === 'message/ohttp-res;retries=relay') response.headers.set('Hushdex-Retries', '1')
    return link(response)
  }
  return { ...behind, index: new Hushdex({ relay, pin: pinOf(7), fetch, timeout: 60_000 }) }
}

test('the index sees no repeat of a lookup whose answer waits behind a full link', async () => {
  const { index, opened } = behindOurRelay(() => frames(compact('response')), (response) => setTimeout(1500, response))
  assert.deepEqual([(await index.find(multihash)).length, opened.length], [1, 1])
})

test('a failure that the relay has retried is final', async () => {
  const { index, opened } = behindOurRelay(() => frames('', 503), (response) => Promise.resolve(response))
  await assert.rejects(index.find(multihash), { code: 'unavailable' })
  assert.equal(opened.length, 1)
})

for (const [why, about, sealings] of [['by the network', {}, 4], ['by an eviction', { 'Hushdex-Evicting': '1' }, 1]] as const) {
  test(`a lookup whose connection is closed ${why} is sealed ${String(sealings)} times`, async () => {
    const { index, opened } = behindOurRelay(() => frames(compact('response')), () => Promise.reject(new TypeError('reset')), about)
    await assert.rejects(index.find(multihash), { code: 'unavailable' })
    assert.equal(opened.length, sealings)
  })
}

test('frozen relays are waited for together', async () => {
  const behind = client(() => frames(compact('response')))
  const fetch = (url: string, init: RequestInit): Promise<Response> => (url.includes('frozen') ? new Promise(() => undefined) : behind.fetch(url, init))
  const readers = Array.from({ length: 20 }, () => new Hushdex({ relay: ['https://frozen-1.test', 'https://frozen-2.test', relay], pin: pinOf(7), fetch }))
  for (const records of await Promise.all(readers.map((index) => index.find(multihash)))) assert.equal(records.length, 1)
})

test('slow answers keep no lookup at a frozen relay', async (t) => {
  const behind = client(() => setTimeout(900, frames(compact('response'))))
  const fetch = (url: string, init: RequestInit): Promise<Response> => {
    if (url.includes('frozen')) return new Promise(() => undefined)
    return init.method === 'OPTIONS' ? Promise.resolve(new Response(new Uint8Array(16 * 1024))) : behind.fetch(url, init)
  }
  const index = new Hushdex({ relay: ['https://frozen.test', relay], pin: pinOf(7), fetch })
  const draws = [0, 0.5, 0.5, 0] // the first lookup begins at the frozen one, and the second at the other
  t.mock.method(Math, 'random', () => draws.shift() ?? 0)
  const lookups = [index.find(multihash), setTimeout(1500).then(() => index.find(multihash))]
  for (const records of await Promise.all(lookups)) assert.equal(records.length, 1)
})
