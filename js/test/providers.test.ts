import assert from 'node:assert/strict'
import { test } from 'node:test'
import { setImmediate as turn } from 'node:timers/promises'
import { Hushdex, HushdexError } from 'hushdex'
import { base58btc } from 'multiformats/bases/base58'
import { concat, varint } from '../dist/codec.js'
import { decodeResponse } from '../dist/protocol.js'
import { ProviderCopy } from '../dist/providers.js'
import { compact, frames, hex, sharedCases, toHex, vector, vectors } from './fixtures.js'

const heading = 'Holding the providers'
const held = (name: string): string => vector(heading, name)
const [hello, absent] = [hex(compact('multihash')), hex(vector('A miss', 'multihash'))]

test('claims go by age alone, as in the Go client', async () => {
  for (const { about, lookups } of sharedCases('claims') as { about: string; lookups: [number, number][] }[]) {
    let seconds = 0
    const copy = new ProviderCopy(() => Promise.resolve(hex(held('update'))), () => ({ steady: 1000 * seconds, wall: 0 }))
    for (let i = 0; i < 64; i++) copy.ask()
    await turn()
    for (const [at, claim] of lookups) {
      seconds = at
      assert.equal(copy.ask()?.claim ?? -1, claim, `${about}, at ${at} s`)
    }
  }
})

interface Busy {
  index: Hushdex
  /** The lookups since the copy came into use. */
  sent: string[]
  /** Lets so many seconds pass. */
  pass: (seconds: number) => void
}

/** Runs a test with a client that has made enough lookups to hold the published providers. `respond` answers protocol 6. */
async function busy(respond: () => Response, work: (busy: Busy) => Promise<void>, update = held('update')): Promise<void> {
  const [sent, downloads]: [string[], string[]] = [[], []]
  const fetch = (url: string, init: RequestInit): Promise<Response> => {
    if (url.endsWith('/layout')) return Promise.resolve(Response.json({ keys: 50_000_000 }))
    const body = toHex(init.body as Uint8Array)
    if (url.endsWith('/provider-records')) {
      downloads.push(body)
      return Promise.resolve(frames(update, 200, 'application/vnd.hushdex.records'))
    }
    sent.push(body)
    return Promise.resolve(body.startsWith('06') ? respond() : frames(compact('response')))
  }
  const clock = performance.now.bind(performance)
  let [frozen, passed] = [clock(), 0]
  performance.now = () => frozen + passed
  try {
    const index = new Hushdex({ index: 'http://index.invalid', fetch })
    for (let i = 0; i < 63; i++) await index.find(hello)
    await turn()
    assert.deepEqual([downloads, [...new Set(sent.splice(0))]], [[held('download')], [compact('request')]])
    passed = 3000
    await work({ index, sent, pass: (seconds) => { frozen += 1000 * seconds } })
  } finally {
    performance.now = clock
  }
}

async function results(index: Hushdex): Promise<string[]> {
  return (await index.find(hello)).map((r) => `${toHex(base58btc.baseDecode(r.provider))} ${r.addrs.join()} ${toHex(r.metadata)}`)
}

test('the published vectors of protocol 6', async () => {
  const responses = vectors(heading, 'response')
  await busy(() => frames(responses.shift() ?? ''), async ({ index, sent, pass }) => {
    pass(5)
    assert.deepEqual(await results(index), vectors(heading, 'result'))
    pass(3)
    assert.deepEqual(await results(index), vectors(heading, 'result'))
    assert.deepEqual(sent, vectors(heading, 'request'))
  })
})

test('what follows a reply of protocol 6 is the same for a hit and a miss', async () => {
  const [sound = '', later = ''] = vectors(heading, 'response')
  const cases: Record<string, [() => Response, string[], string?]> = {
    'another span': [() => frames(later), ['06', '01', '01']],
    'an older server': [() => frames('', 400, 'text/plain'), ['06', '01', '01']],
    'a provider that is lost': [() => frames(sound), ['06', '06'], held('update').replace(/0101(?=5b01)/, '0102')],
  }
  for (const [name, [respond, protocols, update]] of Object.entries(cases)) {
    for (const wanted of [hello, absent]) {
      await busy(respond, async ({ index, sent }) => {
        const outcome = await index.find(wanted).catch((error: unknown) => error)
        await index.find(absent)
        if (wanted === hello && update !== undefined) assert.ok(outcome instanceof HushdexError && outcome.code === 'bad-answer', name)
        else assert.equal((outcome as unknown[]).length, wanted === hello ? 1 : 0, name)
        assert.deepEqual(sent.map((body) => body.slice(0, 2)), protocols, name)
      }, update)
    }
  }
})

test('no changed byte in protocol 6 gives a wrong record, or an error of another kind', async () => {
  const sound = hex(held('response'))
  let response = sound
  await busy(() => frames(toHex(response)), async ({ index, sent }) => {
    for (let i = sound.length - 1; i >= 0 && !sent.some((body) => body.startsWith('01')); i--) {
      response = sound.map((byte, at) => (at === i ? byte ^ 1 : byte))
      const outcome = await results(index).catch((error: unknown) => error)
      if (!(outcome instanceof HushdexError)) assert.ok((outcome as string[]).every((result) => vectors(heading, 'result').includes(result)), `byte ${i}`)
    }
    assert.ok(sent.length > sound.length / 2)
  })
})

test('a forged reply of protocol 6 cannot take a hundred times its size', () => {
  const decode = (renewal: number, entries: number): unknown => {
    const bucket = concat([0, 0x20, 13, 8], new Uint8Array(13), new Uint8Array(entries - 1).fill(8))
    const reply = concat([0, 0], varint(renewal), new Uint8Array(renewal), bucket)
    const frame = concat(hex('0407636f6d706163740101000000'), varint(reply.length), reply)
    return decodeResponse(concat(hex(frame.length.toString(16).padStart(8, '0')), frame), 1, () => new Map())
  }
  decode(32 * 2 ** 10, 1000)
  assert.throws(() => decode(32 * 2 ** 10 + 1, 1), { code: 'bad-answer' })
  assert.throws(() => decode(0, 1_400_000), { code: 'bad-answer' })
})

test('a reply cannot test for a version and leave the copy', async () => {
  let seconds = 0
  const renewal = hex(held('update'))
  const copy = new ProviderCopy(() => Promise.resolve(renewal), () => ({ steady: 1000 * seconds, wall: 0 }))
  for (let i = 0; i < 64; i++) copy.ask()
  await turn()
  seconds = 10
  const first = copy.ask()
  assert.ok(first?.claim === 1)
  copy.recordsFor(first, { spans: () => true, named: false, renewal })
  seconds = 15
  assert.equal(copy.ask()?.claim, 2, 'a reply that names nothing has renewed the copy')
  copy.drop()
  assert.equal(copy.recordsFor(first, { spans: () => true, named: true, renewal }), undefined, 'a lookup that was under way can be tested again')
})
