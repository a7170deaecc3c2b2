import assert from 'node:assert/strict'
import { type TestContext, test } from 'node:test'
import { setImmediate } from 'node:timers/promises'
import { Hushdex } from 'hushdex'
import { encodeRequest } from '../dist/protocol.js'
import { compact, frames, hex } from './fixtures.js'

const [stepMs, lookups] = [10, 2000]

/** Makes a lookup every 10 ms of a simulated clock, beginning at the first URL. Each of `fronts` gives a URL's delay at some time. */
async function run(t: TestContext, ...fronts: ((now: number) => number)[]): Promise<{ late: number; probes: number; asked: number[] }> {
  let [now, left, late, probes] = [0, lookups, 0, 0]
  t.mock.timers.enable({ apis: ['setTimeout'] })
  t.mock.method(Math, 'random', () => 0)
  // A mock would keep every call. Web Crypto takes real time, which must not pass on that clock.
  performance.now = () => now
  t.after(() => Reflect.deleteProperty(performance, 'now'))
  t.mock.method(crypto.subtle, 'digest', () => Promise.resolve(new ArrayBuffer(32)))
  const urls = fronts.map((_, i) => `http://front${i}.invalid`)
  const asked = fronts.map(() => 0)
  const fetch = async (url: string, init: RequestInit): Promise<Response> => {
    if (url.endsWith('/layout')) return Response.json({ keys: 50_000_000 })
    if (url.endsWith('/provider-records')) return frames('', 404, 'text/plain')
    const place = urls.findIndex((base) => url.startsWith(base))
    if ((init.body as Uint8Array).length === encodeRequest().length) probes++
    else asked[place] = (asked[place] ?? 0) + 1
    const delay = fronts[place]?.(now) ?? 0
    await new Promise((resolve) => Number.isFinite(delay) && setTimeout(resolve, delay))
    return frames(compact('response'))
  }
  const index = new Hushdex({ index: urls, fetch })
  while (left > 0) {
    const begun = now
    if (now < lookups * stepMs) void index.find(hex(compact('multihash'))).then(() => (late += Number(now - begun > 40))).finally(() => left--)
    await setImmediate()
    now += stepMs
    t.mock.timers.tick(stepMs)
  }
  return { late, probes, asked }
}

const quick = (): number => 10
const pausing = (now: number): number => Math.max(now % 1000 >= 800 ? 1000 - (now % 1000) : 0, 10)

for (const [how, slow] of Object.entries({ 'stops for 200 ms each second': pausing, 'is far, or always slow': () => 100 })) {
  test(`a client leaves a front that ${how}`, async (t) => {
    const { late, probes } = await run(t, slow, quick)
    assert.ok(late <= 10 && probes === 1, `${late} were late, after ${probes} probes`)
  })
}

test('a client finds the sound front among far and dead ones, and sends those no lookup', async (t) => {
  const { asked } = await run(t, pausing, () => 150, () => Infinity, quick)
  assert.ok(asked[1] === 0 && asked[2] === 0 && (asked[3] ?? 0) > lookups / 2, asked.join())
})

test('a client stays, and seldom probes, if its own link is what pauses', async (t) => {
  const { asked, probes } = await run(t, pausing, pausing, pausing)
  assert.deepEqual(asked, [lookups, 0, 0])
  assert.ok(probes <= 20, `${probes} probes`)
})

test('a slow start of its own does not keep a client at a slow front', async (t) => {
  const { late } = await run(t, (now) => (now < 50 ? 200 : pausing(now)), (now) => (now < 50 ? 200 : quick()))
  assert.ok(late <= 30, `${late} were late`) // the start, and the one pause that comes within a second of it
})

test('one pause of the sound front does not keep a client at the slow one', async (t) => {
  const { late } = await run(t, pausing, (now) => (now >= 5000 && now < 5500 ? 5500 - now : quick()))
  assert.ok(late <= 20, `${late} were late`)
})
