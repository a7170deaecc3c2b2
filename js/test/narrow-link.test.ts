import assert from 'node:assert/strict'
import { type TestContext, test } from 'node:test'
import { setImmediate } from 'node:timers/promises'
import { Hushdex, type Options } from 'hushdex'
import { Lag } from '../dist/lag.js'
import { RelayLink } from '../dist/relay-link.js'
import { SlowStart } from '../dist/slow-start.js'
import { compact, frames, hex } from './fixtures.js'

const pin = `hdx1.10.${'A'.repeat(44)}`
const after = (ms: number): Promise<void> => new Promise((resolve) => (Number.isFinite(ms) ? setTimeout(resolve, ms) : undefined))

/** Starts twenty jobs at once on a simulated clock, and returns how many failed and when the last ended. */
async function burst(t: TestContext, job: () => Promise<unknown>): Promise<{ failed: number; took: number }> {
  let [now, failed, left] = [0, 0, 20]
  t.mock.timers.enable({ apis: ['setTimeout'] })
  t.mock.method(performance, 'now', () => now)
  // Web Crypto takes real time, which must not pass on that clock.
  t.mock.method(crypto.subtle, 'digest', () => Promise.resolve(new ArrayBuffer(32)))
  for (let i = 0; i < 20; i++) void job().catch(() => failed++).finally(() => left--)
  await setImmediate()
  while (left > 0) {
    now += 10
    t.mock.timers.tick(10)
    await setImmediate()
  }
  return { failed, took: now }
}

/** Returns a direct lookup whose answers take the time that `delay` gives for their URL. */
function direct(delay: (url: string) => number, options: Options): () => Promise<unknown> {
  const fetch = async (url: string): Promise<Response> => {
    if (url.endsWith('/layout')) return Response.json({ keys: 50_000_000 })
    await after(delay(url))
    return frames(compact('response'))
  }
  const index = new Hushdex({ pin, fetch, ...options })
  return () => index.find(hex(compact('multihash')))
}

/** Returns the delays of one queue, in which each answer takes some time. */
function queue(ms: number): () => number {
  let freeAt = 0
  return () => (freeAt = Math.max(freeAt, performance.now()) + ms) - performance.now()
}

for (const index of ['http://index.invalid', 'https://index.invalid']) {
  test(`a burst to ${index} crosses a narrow link`, async (t) => {
    const { failed, took } = await burst(t, direct(queue(500), { index }))
    assert.ok(failed === 0 && took <= 11_000, `${failed} failed, after ${took} ms`)
  })

  test(`a burst to ${index} leaves a frozen server after a second`, async (t) => {
    t.mock.method(Math, 'random', () => 0)
    const { failed, took } = await burst(t, direct((url) => (url.includes('frozen') ? Infinity : 10), { index: [index.replace('index', 'frozen'), index] }))
    assert.ok(failed === 0 && took <= 1050, `${failed} failed, after ${took} ms`)
  })

  test(`a burst to ${index} leaves a server whose own link is narrow`, async (t) => {
    t.mock.method(Math, 'random', () => 0)
    const slow = queue(500)
    const { failed, took } = await burst(t, direct((url) => (url.includes('slow') ? slow() : 10), { index: [index.replace('index', 'slow'), index] }))
    // With TLS, some lookups start a second late, and then take their own second to leave.
    assert.ok(failed === 0 && took <= (index.startsWith('https') ? 2100 : 1100), `${failed} failed, after ${took} ms`)
  })
}

/** Returns a response whose body comes a byte at a time, five in a second. */
function dripping(response: Response): Response {
  const whole = response.clone().arrayBuffer()
  let sent = 0
  const pull = async (body: ReadableStreamDefaultController<Uint8Array>): Promise<void> => {
    await after(200)
    const next = new Uint8Array(await whole).slice(sent, ++sent)
    if (next.length > 0) body.enqueue(next)
    else body.close()
  }
  return new Response(new ReadableStream({ pull }, { highWaterMark: 0 }), response)
}

for (const path of ['/layout', '/lookup']) {
  test(`one server of three that drips its ${path} holds up no lookup for long`, async (t) => {
    t.mock.method(Math, 'random', () => 0)
    const fetch = (url: string): Promise<Response> => {
      const response = url.endsWith('/layout') ? Response.json({ keys: 50_000_000, more: ' '.repeat(200) }) : frames(compact('response'))
      return Promise.resolve(url.includes('slow') && url.endsWith(path) ? dripping(response) : response)
    }
    const index = new Hushdex({ pin, fetch, index: ['http://slow.invalid', 'http://b.invalid', 'http://c.invalid'] })
    const { failed, took } = await burst(t, () => index.find(hex(compact('multihash'))))
    assert.ok(failed === 0 && took <= 2000, `${failed} failed, after ${took} ms`)
  })
}

test('a timeout that was given holds on a narrow link too', async (t) => {
  assert.equal((await burst(t, direct(queue(500), { index: 'http://index.invalid', timeout: 5000 }))).took, 5000)
})

test('a silent index ends a burst after five seconds', async (t) => {
  assert.deepEqual(await burst(t, direct(() => Infinity, { index: 'https://index.invalid' })), { failed: 20, took: 5000 })
})

/** What a relay does with a request: how long the index takes, how long the link does, and the size of the answer. */
interface Fate {
  index: number
  link?: number
  size?: number
}

/** Runs relayed lookups on a simulated clock. Returns when each request went out, and when the last lookup ended. */
async function relayedLookups(t: TestContext, lookups: number, fate: (request: number) => Fate): Promise<{ sent: number[]; took: number }> {
  let [now, left, sealing] = [0, lookups, 0]
  const sent: number[] = []
  t.mock.timers.enable({ apis: ['setTimeout'] })
  t.mock.method(performance, 'now', () => now)
  // Web Crypto takes real time, which must not pass on that clock.
  for (const name of ['digest', 'importKey', 'exportKey', 'deriveBits', 'sign', 'encrypt', 'decrypt'] as const) {
    const real = crypto.subtle[name].bind(crypto.subtle) as (...args: unknown[]) => Promise<unknown>
    t.mock.method(crypto.subtle, name, (...args: unknown[]) => {
      sealing++
      return real(...args).finally(() => sealing--)
    })
  }
  const fetch = async (_: string, init: RequestInit): Promise<Response> => {
    if (init.method === 'OPTIONS') return new Response(null, { status: 204 })
    const { index, link = 0, size = 16 * 1024 } = fate(sent.push(now) - 1)
    await after(index + link)
    // It does not open, which ends its lookup as an answer would. A relay may pass on a header in which the index claims to have taken no time.
    return new Response(new Uint8Array(size), { headers: { 'Content-Type': 'message/ohttp-res', 'Hushdex-Index-Ms': '0' } })
  }
  const index = new Hushdex({ relay: 'https://relay.invalid', pin: `hdx1.10.${Buffer.alloc(33, 9).toString('base64url')}`, fetch })
  for (let i = 0; i < lookups; i++) void index.find(hex(compact('multihash'))).catch(() => left--)
  for (;;) {
    do await setImmediate()
    while (sealing > 0)
    if (left === 0) return { sent, took: now }
    now += 10
    t.mock.timers.tick(10)
  }
}

const silent = { index: Infinity }

test('relayed lookups on a narrow link do not time out', async (t) => {
  const next = queue(1050)
  const { sent, took } = await relayedLookups(t, 20, () => ({ index: 0, link: next() }))
  assert.ok(sent.length <= 77 && took === 21_000, `${sent.length} requests in ${took} ms`)
})

test('relayed lookups that waited for their turn on a narrow link may still send', async (t) => {
  const link = new RelayLink(new Lag(), 5000)
  const start = new SlowStart(link, () => link.isClear(() => new Promise(() => undefined), ['https://relay.invalid']))
  // The first four take so long that most turns come late, and before any lookup that waited has ended.
  const takes = [3500, 8200, 8300, 8400, 6500]
  const send = async (): Promise<void> => {
    assert.ok(link.admitsTry(5000))
    await after(takes.shift() ?? 4000)
  }
  assert.equal((await burst(t, () => start.run(send, new AbortController().signal))).failed, 0)
})

test('relayed lookups on a dead connection are repeated after a second', async (t) => {
  const { sent, took } = await relayedLookups(t, 20, () => (performance.now() === 0 ? silent : { index: 10 }))
  assert.deepEqual([sent.length, took], [40, 1010])
})

for (const [how, other, itsTries] of [
  ['never', silent, [0, 1000, 2000, 3000]], ['at once', { index: 10 }, [0]], ['within a second', { index: 900 }, [0]],
  ['late', { index: 1900 }, [0, 1000]], ['at length', { index: 10, link: 1500, size: 2 ** 22 }, [0, 1000]],
] as const) {
  test(`the index moves no lookup's tries by answering another ${how}`, async (t) => {
    const { sent } = await relayedLookups(t, 6, (request) => (request === 0 ? other : silent))
    const alone = Array.from({ length: 5 }, () => [0, 1000, 2000, 3000])
    assert.deepEqual(sent, [...itsTries, ...alone.flat()].sort((a, b) => a - b))
  })
}
