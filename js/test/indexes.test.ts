import assert from 'node:assert/strict'
import { createHash } from 'node:crypto'
import { once } from 'node:events'
import { createServer } from 'node:http'
import type { AddressInfo, Socket } from 'node:net'
import { describe, test } from 'node:test'
import { setTimeout } from 'node:timers/promises'
import { BHttpEncoder } from 'bhttp-ts'
import { AEAD_AES_128_GCM, CipherSuite, KDF_HKDF_SHA256, KEM_DHKEM_X25519_HKDF_SHA256 } from 'hpke'
import { Hushdex, type Options } from 'hushdex'
import { KeyConfig, OHTTPServer } from 'ohttp-ts'
import { compact, frame, frames, hex, sharedCases, toHex } from './fixtures.js'

interface Case {
  way?: 'index' | 'relay'
  expect?: string
  pin?: boolean
  firstIsLocal?: boolean
  allAreLocal?: boolean
  private?: boolean
  steps: { urls: string; want: string }[]
}

const key = await KeyConfig.generate(new CipherSuite(KEM_DHKEM_X25519_HKDF_SHA256, KDF_HKDF_SHA256, AEAD_AES_128_GCM), 7)
const plainPin = `hdx1.22.${Buffer.from([7, ...key.publicKey]).toString('base64url')}`
const nameOf = (letter: string): string => letter.repeat(16)
const namedPin = (letter: string): string => `hdx2${plainPin.slice(4)}.${nameOf(letter)}`

function named(response: Response, cluster: string, index: string): Response {
  if (cluster !== '') response.headers.set('Hushdex-Cluster', cluster)
  if (index !== '') response.headers.set('Hushdex-Index', index)
  return response
}

/** Plays a find URL or a relay, in a state that client/testdata/indexes.json explains. */
async function respond(state: string, url: string, init: RequestInit): Promise<Response> {
  if (state === '-') throw new TypeError('refused')
  await setTimeout(state.includes('~') ? 600 : 0, undefined, { signal: init.signal ?? undefined })
  const [cluster = '', index = ''] = state.replace(/[~^*+]+$/, '').split(':').map(nameOf)
  const name = index === '' ? cluster : index
  const answer = frames(name === nameOf('a') ? compact('response') : frame('000000'))
  if (url.endsWith('/layout')) return named(Response.json({ keys: 50_000_000, cluster, index }, { headers: state.includes('+') ? { 'Hushdex-Copy': '1' } : {} }), cluster, index)
  if (url.endsWith('/lookup')) return named(answer, cluster, index)
  if (init.method === 'OPTIONS') return named(new Response(null, { status: 204, headers: { 'Hushdex-Retries': '1' } }), '', state.includes('*') ? '' : name)
  if (init.method !== 'POST') {
    const headers = { 'Content-Type': 'application/ohttp-keys', 'Hushdex-Prefix-Bits': '22' }
    return named(new Response(KeyConfig.serializeMultiple([key]), { headers }), cluster, state.includes('*') ? '' : index)
  }
  const { context } = await new OHTTPServer([key]).decapsulate(init.body as Uint8Array)
  const sealed = await context.encryptResponse(await new BHttpEncoder().encodeResponse(state.includes('^') ? answer : named(answer, cluster, index)))
  return frames(toHex(sealed), 200, 'message/ohttp-res')
}

function outcome(index: Hushdex): Promise<string> {
  return index.find(hex(compact('multihash'))).then(({ length }) => (length > 0 ? 'found' : 'nobody'), (error: unknown) => (error as { code: string }).code)
}

const { cases } = sharedCases('indexes') as { cases: Record<string, Case> }
void describe('a reader keeps one index for life', { concurrency: true }, () => {
  for (const [name, { way, expect, pin, firstIsLocal, allAreLocal, private: isPrivate, steps }] of Object.entries(cases)) {
    for (const by of way === undefined ? ['index', 'relay'] : [way]) {
      test(`${name}, by ${by}`, async () => {
        let states = steps[0]?.urls.split(' ') ?? []
        let lookups = 0
        const options: Options = { [by]: states.map((_, i) => `https://${allAreLocal === true || (i === 0 && firstIsLocal === true) ? 'localhost' : 'host.invalid'}:${String(i + 1)}`), timeout: 60_000 }
        if (pin === true) options.pin = expect === undefined ? plainPin : namedPin(expect)
        else if (expect !== undefined) options.expect = nameOf(expect)
        const index = new Hushdex({ ...options, fetch: (url, init) => {
          if (url.endsWith('/lookup')) lookups++
          return respond(states[Number(new URL(url).port) - 1] ?? '-', url, init)
        } })
        for (const { urls, want } of steps) {
          states = urls.split(' ')
          let got = await outcome(index)
          for (let tries = 1; tries < 5 && got === 'unavailable' && got !== want; tries++) got = await outcome(index)
          assert.equal(got, want, urls)
          if (isPrivate === true && want !== 'found') assert.equal(lookups, 0, urls)
        }
        index.close()
      })
    }
  }
})

test('a lookup that begins after the index has answered waits for the copy too', async () => {
  let lookups = 0
  const index = new Hushdex({ index: ['http://localhost:1', 'http://localhost:2'], expect: nameOf('a'), timeout: 60_000, fetch: (url, init) => {
    lookups += Number(url.endsWith('/lookup'))
    return respond(url.includes(':1/') ? 'a' : 'a+~', url, init)
  } })
  assert.deepEqual(await Promise.all([outcome(index), setTimeout(200).then(() => outcome(index))]), ['mixed-indexes', 'mixed-indexes'])
  assert.equal(lookups, 0)
})

test('a local server that is dead or hung does not keep a reader from starting', async (t) => {
  for (const hangs of [false, true]) {
    if (hangs) t.mock.timers.reset()
    else t.mock.timers.enable({ apis: ['setTimeout'] }) // so that any wait would be for ever
    const index = new Hushdex({ index: ['http://localhost:1', 'http://localhost:2'], expect: nameOf('a'), fetch: (url) => {
      if (url.includes(':2/')) return hangs ? new Promise(() => undefined) : Promise.reject(new TypeError('refused'))
      return Promise.resolve(named(url.endsWith('/layout') ? Response.json({ keys: 50_000_000, cluster: nameOf('a') }) : frames(compact('response')), nameOf('a'), ''))
    } })
    assert.equal(await outcome(index), 'found')
    index.close()
  }
})

test('a named reader settles on its index behind a balancer of TCP that alternates', async (t) => {
  let [connections, strayed] = [0, 0]
  const clusters = new WeakMap<Socket, string>()
  const balancer = createServer((request, response) => {
    const cluster = clusters.get(request.socket) ?? ''
    if (cluster === 'b') strayed++
    void respond(request.url === '/download' ? `${cluster}~` : cluster, request.url ?? '', {}).then(async (reply) => {
      response.writeHead(200, Object.fromEntries(reply.headers))
      response.end(Buffer.from(await reply.arrayBuffer()))
    })
  }).on('connection', (socket) => clusters.set(socket, connections++ % 2 === 0 ? 'b' : 'a')).listen(0, '127.0.0.1')
  t.after(() => {
    balancer.close().closeAllConnections()
  })
  await once(balancer, 'listening')
  const url = `http://127.0.0.1:${String((balancer.address() as AddressInfo).port)}`
  const index = new Hushdex({ index: url, expect: nameOf('a'), timeout: 60_000 })
  for (let i = 0; i < 40; i++) {
    await setTimeout(10)
    // A download takes the good connection for a moment, so the lookup opens another.
    const download = i === 20 ? fetch(`${url}/download`).then((response) => response.arrayBuffer()) : undefined
    assert.equal(await outcome(index), 'found')
    await download
  }
  assert.ok(strayed < 20, `the other index got ${String(strayed)} requests`)
})

// An index that could stop a reader's requests, or add to them, would learn which they are.
test('the name in a sealed answer changes nothing that the index sees', async () => {
  for (const pin of [plainPin, namedPin('a')]) {
    let state = ''
    const seen: unknown[] = []
    const index = new Hushdex({ relay: 'https://relay.invalid', pin, timeout: 60_000, fetch: (url, init) => {
      if (init.method !== 'OPTIONS') seen.push(init.method)
      return respond(state, url, init)
    } })
    for (state of 'a b a a^ b^ a^* a'.split(' ')) {
      await outcome(index)
      assert.deepEqual(seen.splice(0), ['POST'], state)
    }
  }
})

test('a name must be well formed, and agree with the pin', () => {
  const bad = [{ expect: '' }, { expect: 'a' }, { expect: nameOf('A') }, { expect: nameOf('b'), pin: namedPin('a') }, { pin: `${namedPin('a')}a` }, { pin: `${plainPin}.${nameOf('a')}` }]
  for (const options of bad) assert.throws(() => new Hushdex({ index: 'http://index.invalid', ...options }), TypeError)
})

test('a URL that may be a copy is refused beside a relay', () => {
  for (const index of ['http://127.0.0.1:7380', 'https://localhost', 'http://copy.invalid']) {
    assert.throws(() => new Hushdex({ index: ['https://index.invalid', index], relay: 'https://relay.invalid' }), /may be a local copy/)
  }
})

test('no lookup is sent while a copy on another machine is down', async () => {
  let lookups = 0
  const index = new Hushdex({ index: ['http://copy.invalid:1', 'https://host.invalid:2'], expect: nameOf('a'), timeout: 1000, fetch: (url, init) => {
    lookups += Number(url.endsWith('/lookup'))
    return respond(url.includes(':1/') ? '-' : 'a', url, init)
  } })
  assert.deepEqual([await outcome(index), lookups], ['unavailable', 0])
  index.close()
})

test('a silent URL is awaited on the port of a copy, and beside HTTPS unless the index lists it', async () => {
  const digest = (url: string): string => createHash('sha256').update(url).digest('hex').slice(0, 16)
  for (const [silent, other, mayBeListed] of [
    ['http://host.invalid:1', 'https://index.invalid', true],
    ['http://host.invalid:7380', 'http://index.invalid', false],
    ['http://127.0.0.1:1', 'https://localhost', false],
  ] as const) {
    for (const listing of [undefined, { groups: [[other], [silent]] }, { away: [digest(silent)] }]) {
      const index = new Hushdex({ index: [silent, other], expect: nameOf('a'), timeout: 1000, fetch: async (url, init) => {
        if (url.startsWith(other) && url.endsWith('/layout')) return named(Response.json({ keys: 50_000_000, cluster: nameOf('a'), ...listing }), nameOf('a'), '')
        return respond(url.startsWith(silent) ? '-' : 'a', url, init)
      } })
      assert.equal(await outcome(index) === 'unavailable', !mayBeListed || listing === undefined, `${silent} ${JSON.stringify(listing)}`)
      index.close()
    }
  }
})
