import assert from 'node:assert/strict'
import { test } from 'node:test'
import type { Router } from 'helia'
import { Hushdex, HushdexError, type Options } from 'hushdex'
import { hushdexRouter } from 'hushdex/helia'
import { base58btc } from 'multiformats/bases/base58'
import { CID } from 'multiformats/cid'
import * as Digest from 'multiformats/hashes/digest'
import { keyOf, open } from '../dist/open.js'
import { decodeResponse, encodeRequest, queryFor } from '../dist/protocol.js'
import { type Respond, compact, faults, frame, frames, hex, lookupType, toHex, vector, vectors } from './fixtures.js'

const multihash = hex(compact('multihash'))
const cid = CID.createV1(0x55, Digest.decode(multihash))
const honest: Respond = () => frames(compact('response'))
const pin = `hdx1.10.${'A'.repeat(44)}`

/** Returns a client of an index of 50 million keys, and the lookups that it sends. */
function client(respond: Respond, options: Options = {}): { index: Hushdex; sent: string[] } {
  const sent: string[] = []
  const fetch = async (url: string, init: RequestInit): Promise<Response> => {
    if (url.endsWith('/layout')) return Response.json({ keys: 50_000_000 })
    sent.push(toHex(init.body as Uint8Array))
    return respond(init)
  }
  return { index: new Hushdex({ index: 'http://index.invalid', fetch, ...options }), sent }
}

for (const format of ['`compact`', '`ipni`']) {
  test(`the published vectors of ${format}`, async () => {
    const { index, sent } = client(() => frames(vector(format, 'response')))
    const provider = base58btc.baseEncode(hex(vector(format, 'provider ID')))
    assert.deepEqual(await index.find(hex(vector(format, 'multihash'))), [{
      provider, addrs: ['/dns4/a.example/tcp/4001'], contextId: new TextEncoder().encode('context'), metadata: hex('8012'),
      protocols: ['transport-bitswap'], advertiser: provider, extended: false, moreContexts: false,
    }])
    assert.deepEqual(sent, [vector(format, 'request')])
  })

  test(`no changed byte in ${format} gives a wrong record`, async () => {
    const response = hex(vector(format, 'response'))
    const [truth] = await client(() => frames(toHex(response))).index.find(multihash)
    assert.ok(truth)
    const key = compact('second hash').slice(0, 24)
    const keyAt = toHex(response).indexOf(key) / 2
    for (let i = 0; i < response.length; i++) {
      const changed = toHex(response.map((byte, at) => (at === i ? byte ^ 1 : byte)))
      const outcome = await client(() => frames(changed)).index.find(multihash).catch((error: unknown) => error)
      if (outcome instanceof HushdexError) continue
      assert.ok(Array.isArray(outcome), `byte ${i}: ${String(outcome)}`)
      // A changed key makes it another hash's entry. No other change may pass for a miss.
      assert.equal(outcome.length, i >= keyAt && i < keyAt + key.length / 2 ? 0 : 1, `byte ${i}`)
      for (const record of outcome as object[]) assert.deepEqual({ ...record, moreContexts: false }, truth)
    }
  })
}

test('content in any form', async () => {
  const v0 = CID.createV0(Digest.create(0x12, cid.multihash.digest))
  const forms = [cid, cid.multihash, cid.bytes, v0.toString(), cid.toString(base58btc), toHex(multihash), `ipfs://${cid.toString()}/a?b`, `/ipfs/${v0.toString()}`]
  for (const content of forms) assert.equal((await client(honest).index.find(content)).length, 1)
  for (const bad of ['', 'bafy', cid.toString().slice(0, -2), multihash.subarray(1)]) {
    await assert.rejects(client(honest).index.find(bad), TypeError)
  }
})

const absent = hex(vector('A miss', 'multihash'))

test('the published misses and error', async () => {
  for (const [heading, options] of [['A miss', {}], ['A miss among candidates', { pin: pin.replace('.10.', '.0.') }]] as const) {
    const { index, sent } = client(() => frames(vector(heading, 'response')), options)
    assert.deepEqual(await index.find(absent), [])
    assert.deepEqual(sent, [vector(heading, 'request')])
  }
  await assert.rejects(client(() => frames(vector('An error', 'response'), 503)).index.find(absent), { code: 'unavailable' })
})

test('the published frames', async () => {
  const [helloKey, absentKey] = await Promise.all([keyOf(multihash), keyOf(absent)])
  const request = encodeRequest(queryFor(helloKey, 22, false), queryFor(absentKey, 22, false), queryFor(absentKey, 96, false))
  assert.equal(toHex(request), vector('Several frames', 'request'))
  const outcomes = []
  for (const answer of decodeResponse(hex(vector('Several frames', 'response')), 3)) {
    assert.ok(answer)
    outcomes.push(answer.outcome instanceof HushdexError ? answer.outcome.code : (await open(multihash, helloKey, answer.outcome)).length)
  }
  assert.deepEqual(outcomes, [1, 0, 'overloaded'])
})

for (const heading of ['Extended providers', 'A provider in its own list']) {
  test(`the published case "${heading}"`, async () => {
    const records = await client(() => frames(vector(heading, 'response'))).index.find(cid)
    const results = records.map((r) => [toHex(base58btc.baseDecode(r.provider)), ...r.addrs, toHex(r.metadata)].join(' '))
    assert.deepEqual(results, vectors(heading, 'result'))
  })
}

for (const [code, record] of [['too-large', '0001'], ['denied', '0002']] as const) {
  test(`a key that is marked ${code} fails no other lookup, and causes no other request`, async () => {
    const marking = (key: string): Respond => () => frames(frame(`000001${key}${'00'.repeat(10)}`, '00', `0600000002${record}`))
    const own = toHex(await keyOf(multihash))
    const [marked, beside] = [client(marking(own)), client(marking(`${own.slice(0, 8)}${'00'.repeat(8)}`))]
    await assert.rejects(marked.index.find(cid), { code })
    assert.deepEqual(await beside.index.find(cid), [])
    assert.deepEqual([marked.sent, beside.sent], [['01011627ca04'], ['01011627ca04']])
  })
}

for (const [name, [respond, code]] of Object.entries(faults)) {
  test(`${name} is never an empty answer`, async () => {
    const { index, sent } = client(respond)
    await assert.rejects(index.find(cid), { code })
    assert.equal(sent.length, code === 'unavailable' ? 4 : 1)
  })
}

test('a silent index, an aborted lookup and a closed client', async () => {
  const silent: Respond = () => new Promise(() => undefined)
  await assert.rejects(client(silent, { timeout: 20 }).index.find(cid), { code: 'unavailable' })
  const { index } = client(silent)
  await assert.rejects(index.find(cid, { signal: AbortSignal.timeout(5) }), { name: 'TimeoutError' })
  const lookups = Array.from({ length: 200 }, () => assert.rejects(index.find(cid), { code: 'closed' }))
  setTimeout(index.close.bind(index), 20)
  await Promise.all(lookups)
})

test('one find URL that works is enough for a reader that knows the name', async () => {
  const fetch = (url: string): Promise<Response> => {
    if (url.includes('down')) return Promise.reject(new TypeError('fetch failed'))
    if (url.includes('frozen')) return new Promise(() => undefined)
    const response = honest({}) as Response
    response.headers.set('Hushdex-Cluster', expect)
    return Promise.resolve(response)
  }
  const expect = 'a'.repeat(16)
  const index = new Hushdex({ index: ['http://down.invalid', 'http://frozen.invalid', 'http://up.invalid/'], pin, expect, fetch })
  assert.equal((await index.find(cid)).length, 1)
})

test('the URLs of two indexes are an error, also behind a proxy that drops headers', async () => {
  for (const options of [{}, { pin }, { exact: true }]) {
    let second = 'b'
    let lookups = 0
    const fetch = (url: string): Promise<Response> => {
      if (url.endsWith('/layout')) return Promise.resolve(Response.json({ keys: 50_000_000, cluster: url.includes('first') ? 'a' : second }))
      lookups++
      return Promise.resolve(honest({}))
    }
    const make = (): Hushdex => new Hushdex({ index: ['http://first.invalid', 'http://second.invalid'], fetch, ...options })
    const index = make()
    await assert.rejects(index.find(cid), { code: 'mixed-indexes' })
    await assert.rejects(index.find(cid), { code: 'mixed-indexes' })
    assert.equal(lookups, 0)
    second = 'a'
    await assert.rejects(index.find(cid), { code: 'mixed-indexes' })
    assert.equal((await make().find(cid)).length, 1)
  }
})

/** Returns a client of URLs that lead to index `a`, which has `cid`, to `b`, which has nothing, or nowhere. */
function amongIndexes(leadsTo: Record<string, string | undefined>): Hushdex {
  const fetch = (url: string): Promise<Response> => {
    const cluster = leadsTo[new URL(url).hostname]
    if (cluster === undefined) return Promise.reject(new TypeError('fetch failed'))
    const response = url.endsWith('/layout') ? Response.json({ keys: 50_000_000, cluster }) : frames(cluster === 'a' ? compact('response') : frame('000000'))
    response.headers.set('Hushdex-Cluster', cluster)
    return Promise.resolve(response)
  }
  return new Hushdex({ index: Object.keys(leadsTo).map((host) => `http://${host}`), fetch })
}

test('one URL that answers for two indexes in turn is an error', async () => {
  let turn = 0
  const inTurn = amongIndexes({ get balancer() { return turn++ % 2 === 0 ? 'a' : 'b' } })
  for (let i = 0; i < 4; i++) await assert.rejects(inTurn.find(cid), { code: 'mixed-indexes' })
})

test('a URL that fails once is asked again, and counts while it is down', async () => {
  let asked = 0
  const index = amongIndexes({ get first() { return ++asked === 2 ? 'a' : undefined }, second: 'a' })
  for (let i = 0; i < 3; i++) assert.equal((await index.find(cid)).length, 1)
})

test('the options choose the prefix', async () => {
  const key = compact('second hash').slice(0, 24)
  const requests: [Options, string][] = [
    [{ exact: true }, `010160${key}`], [{ allContexts: true }, '01019627ca04'], [{ maxPrefixBits: 9 }, '0101092780'],
    [{ candidates: 4096 }, '01010e27c8'], [{ pin }, '01010a27c0'], [{ pin, candidates: 64 }, '01010827'],
    [{ pin: pin.replace('.10.', '.40.') }, `010128${key.slice(0, 10)}`], [{ pin: pin.replace('.10.', '.40.'), maxPrefixBits: 9 }, '0101092780'],
  ]
  for (const [options, request] of requests) {
    const { index, sent } = client(honest, options)
    assert.equal((await index.find(cid)).length, 1)
    assert.deepEqual(sent, [request])
  }
  for (const bad of [{ index: [] }, { index: 'find.example' }, { relay: 'ftp://a' }, { pin: 'hdx1.10.A' }, { candidates: 0 }, { maxPrefixBits: 97 }]) {
    assert.throws(() => client(honest, bad))
  }
})

test('an index that has grown gets a longer prefix, unless that is pinned', async () => {
  const grown: Respond = (init) => ((init.body as Uint8Array)[2] === 31 ? honest(init) : frames(frame('000300', '808080808001'), 422))
  assert.equal((await client(grown).index.find(cid)).length, 1)
  await assert.rejects(client(grown, { pin }).index.find(cid), { code: 'too-large' })
})

test('the Helia router gives each peer once, and passes errors on', async () => {
  const providers = async (respond: Respond): Promise<string[]> => {
    const router = hushdexRouter(client(respond).index) satisfies Router
    const found = []
    for await (const { id, multiaddrs, protocols } of router.findProviders(cid)) found.push([toHex(id.multihash.bytes), ...multiaddrs, ...protocols].join(' '))
    return found
  }
  assert.deepEqual(await providers(honest), [`${compact('provider ID')} /dns4/a.example/tcp/4001 transport-bitswap`])
  await assert.rejects(providers(() => frames(frame('000100'), 429)), { code: 'overloaded' })
})

/** Returns the addresses that Helia is given for one provider's records. */
async function heliaAddrs(...records: [protocol: string, ...addrs: string[]][]): Promise<string[]> {
  const { index } = client(honest)
  const [found] = await index.find(cid)
  assert.ok(found)
  index.find = () => Promise.resolve(records.map(([protocol, ...addrs]) => ({ ...found, addrs, protocols: [protocol] })))
  for await (const { multiaddrs } of hushdexRouter(index).findProviders(cid)) return multiaddrs.map(String)
  return []
}

test('Helia gets no path that it cannot decode twice', async () => {
  const web = '/dns4/a.example/tcp/443/https'
  const paths = ['/http-path/100%25', '/httpath/%25FF', '/http-path/a%2520b']
  assert.deepEqual(await heliaAddrs(['transport-ipfs-gateway-http', ...paths.map((path) => web + path)]), [`${web}/http-path/a%2520b`])
})

test('Helia gets what an address implies spelled out', async () => {
  const sni = '/ip4/192.0.2.1/tcp/8/tls/sni/a.example/http'
  assert.deepEqual(await heliaAddrs(['transport-ipfs-gateway-http', sni, '/dns/b/tls', '/dns/c/https']), [sni, '/dns/c/https', '/dns/a.example/tcp/8/tls/http'])
  assert.deepEqual(await heliaAddrs(['transport-ipfs-gateway-http', '/dns/b/tls']), ['/dns/b/tls/http'])
  assert.deepEqual(await heliaAddrs(['transport-bitswap', '/dns/a/wss', '/dns/a/ws', '/dns/a/tls/ws', '/dns/b/tcp/8/tls']),
    ['/dns/a/tcp/443/wss', '/dns/a/tcp/80/ws', '/dns/a/tcp/443/tls/ws', '/dns/b/tcp/8/tls'])
})

test('the address of a trustless gateway comes before any other of HTTP', async () => {
  const [pieces, blocks, libp2p] = ['/dns4/pieces.example/tcp/443/https', '/dns4/blocks.example/tcp/443/https', '/dns4/a.example/tcp/443']
  assert.deepEqual(await heliaAddrs(['transport-filecoin-piece-http', pieces], ['transport-ipfs-gateway-http', libp2p, blocks]), [blocks, pieces, libp2p])
})

test('a failure reaches the application by a way that Helia does not swallow', async () => {
  for (const [respond, want] of [[honest, []], [() => frames(frame('000100'), 429), ['overloaded']]] as const) {
    const events: { type: string; detail: unknown }[] = []
    const router = hushdexRouter(client(respond).index)
    await router.findProviders(cid, { onProgress: (event) => events.push(event) })[Symbol.asyncIterator]().next().catch(() => undefined)
    assert.deepEqual(events.map((event) => [event.type, (event.detail as { error: HushdexError }).error.code]),
      want.map((code) => ['hushdex:find-providers:error', code]))
  }
})

test('a client leaves URLs that are dead, wherever they are in its list', async () => {
  const urls = Array.from({ length: 9 }, (_, i) => `http://front${i}.invalid`)
  for (const [dead, mayFail] of [[4, 0], [8, 8]] as const) {
    for (let first = 0; first < urls.length; first++) {
      const fetch = async (url: string, init: RequestInit): Promise<Response> => {
        if (url.endsWith('/layout')) return Response.json({ keys: 50_000_000 })
        if ((urls.findIndex((base) => url.startsWith(base)) + first) % urls.length < dead) throw new Error('connection refused')
        return honest(init)
      }
      const index = new Hushdex({ index: urls, fetch })
      for (let i = 0; i < mayFail; i++) await index.find(cid).catch(() => undefined)
      assert.equal((await index.find(cid)).length, 1)
    }
  }
})

test('the timeout, a signal and close also end the opening of an answer', async (t) => {
  for (const [how, code] of [['timeout', 'unavailable'], ['close', 'closed'], ['signal', 20]] as const) {
    t.mock.timers.enable({ apis: ['setTimeout'] })
    const { index } = client(honest)
    const controller = new AbortController()
    const decrypt = crypto.subtle.decrypt.bind(crypto.subtle)
    const slow = t.mock.method(crypto.subtle, 'decrypt', (...args: Parameters<typeof decrypt>) => {
      if (how === 'timeout') t.mock.timers.tick(5000)
      else if (how === 'close') index.close()
      else controller.abort()
      return decrypt(...args)
    })
    await assert.rejects(index.find(cid, { signal: controller.signal }), { code }, how)
    slow.mock.restore()
    t.mock.timers.reset()
  }
})

test('an answer that is arriving is not asked for again', async (t) => {
  t.mock.timers.enable({ apis: ['setTimeout'] })
  const parts = compact('response').match(/.{1,200}/g) ?? []
  assert.ok(parts.length > 2)
  const { index, sent } = client(() => new Response(new ReadableStream({
    pull(stream) {
      t.mock.timers.tick(600)
      const part = parts.shift()
      if (part === undefined) stream.close()
      else stream.enqueue(hex(part))
    },
  }, { highWaterMark: 0 }), { headers: { 'Content-Type': lookupType } }))
  assert.equal((await index.find(cid)).length, 1)
  assert.equal(sent.length, 1)
})

test('an answer that cannot arrive in time is asked for again', async (t) => {
  t.mock.timers.enable({ apis: ['setTimeout'] })
  let now = 0
  t.mock.method(performance, 'now', () => now)
  const parts = compact('response').match(/.{1,8}/g) ?? []
  assert.ok(parts.length * 300 > 5000)
  const { index, sent } = client((init) => sent.length > 1 ? honest(init) : new Response(new ReadableStream({
    pull(stream) {
      now += 300
      t.mock.timers.tick(300)
      if (sent.length === 1) stream.enqueue(hex(parts.shift() ?? ''))
      if (parts.length === 0) stream.close()
    },
  }, { highWaterMark: 0 }), { headers: { 'Content-Type': lookupType } }))
  assert.equal((await index.find(cid)).length, 1)
  assert.equal(sent.length, 2)
})

test('large answers are opened one after another, and a small one does not wait for them', async (t) => {
  const key = await keyOf(multihash)
  const bucket = decodeResponse(hex(compact('response')), 1)[0]?.outcome
  assert.ok(bucket !== undefined && !(bucket instanceof HushdexError))
  const large = { ...bucket, entries: Array.from({ length: 1000 }, () => bucket.entries).flat() }
  const { mock } = t.mock.method(crypto.subtle, 'decrypt')
  const [small = 0, first = 0, , , last = 0] = (await Promise.all([large, large, large, large, bucket].map(async (answer) => {
    await open(multihash, key, answer)
    return mock.callCount()
  }))).sort((a, b) => a - b)
  assert.ok(small < first / 2 && first < last / 3, `they ended after ${small}, ${first} and ${last} decryptions`)
})

test('under lasting overload, large answers are still opened in time', async (t) => {
  const key = await keyOf(multihash)
  const bucket = decodeResponse(hex(compact('response')), 1)[0]?.outcome
  assert.ok(bucket !== undefined && !(bucket instanceof HushdexError))
  const large = { ...bucket, entries: Array.from({ length: 400 }, () => bucket.entries).flat() }
  // The clock counts decryptions. Answers come at three times the rate at which they open, and may take four openings' time.
  const decrypt = crypto.subtle.decrypt.bind(crypto.subtle)
  const due = new Map<number, () => void>()
  let now = 0
  t.mock.method(performance, 'now', () => now)
  t.mock.method(crypto.subtle, 'decrypt', (...args: Parameters<typeof decrypt>) => {
    due.get(++now)?.()
    return decrypt(...args)
  })
  await open(multihash, key, large)
  const gap = Math.floor(now / 3)
  const inTime: Promise<boolean>[] = []
  const arrive = (): void => {
    const timeout = new AbortController()
    due.set(now + 12 * gap + 1, timeout.abort.bind(timeout))
    if (inTime.length < 59) due.set(now + gap, arrive)
    inTime.push(open(multihash, key, large, { signal: timeout.signal, stale: now + 6 * gap }).then(() => !timeout.signal.aborted, () => false))
  }
  arrive()
  let late = 0
  for (const [i, opened] of inTime.entries()) if ((await opened) && i >= 25 && i < 55) late++
  assert.ok(late >= 7, `${late} of 30 were opened, where there was time for 10`)
})
