// Compares the client's own decoders with those of multiformats, and tries both bundles.
import assert from 'node:assert/strict'
import { createHash } from 'node:crypto'
import { test } from 'node:test'
import type { Hushdex } from 'hushdex'
import { bases } from 'multiformats/basics'
import { CID } from 'multiformats/cid'
import { fromMultibase, toBase58 } from '../dist/bases.js'
import { multihashOf } from '../dist/content.js'
import { frame, frames, toHex } from './fixtures.js'

/** Returns bytes that follow from a seed. Some start with zeros. */
function bytesOf(seed: number, size = seed % 41): Uint8Array {
  return new Uint8Array(createHash('sha512').update(String(seed)).digest().subarray(0, size)).fill(0, 0, seed % 3)
}

function outcome(decode: () => Uint8Array): string {
  try {
    return toHex(decode())
  } catch {
    return 'an error'
  }
}

for (const base of Object.values(bases)) {
  test(`${base.name} decodes as in multiformats`, () => {
    for (let seed = 0; seed < 300; seed++) {
      const sound = base.encode(bytesOf(seed))
      const [start, rest] = [base.prefix, sound.slice(base.prefix.length)]
      const other = String.fromCharCode(33 + (seed % 94))
      for (const text of [sound, sound + other, `${sound}=`, start + other + rest, start + rest.slice(0, -1), start + rest.toUpperCase(), start + rest.toLowerCase()]) {
        assert.equal(outcome(() => fromMultibase(text)), outcome(() => base.decoder.decode(text)), text)
      }
    }
  })
}

test('peer IDs are written as in multiformats', () => {
  for (let seed = 0; seed < 300; seed++) assert.equal(toBase58(bytesOf(seed)), bases.base58btc.baseEncode(bytesOf(seed)))
})

test('a binary CID is read as in multiformats', () => {
  const numbers = [[0], [0x55], [0x80, 1], [0x80, 0], [0x92, 0], [0x12], [0x20], [0xa0, 0], [...Array<number>(8).fill(0x80), 1], [...Array<number>(9).fill(0x80), 1], []]
  for (const codec of numbers) {
    for (const code of numbers) {
      for (const size of numbers) {
        for (const length of [0, 31, 32, 33]) {
          const cid = Uint8Array.from([1, ...codec, ...code, ...size, ...bytesOf(1, length)])
          assert.equal(outcome(() => multihashOf(cid)), outcome(() => CID.decode(cid).multihash.bytes), toHex(cid))
        }
      }
    }
  }
})

for (const [path, takesRelays] of [['../dist/hushdex.bundle.js', true], ['../../internal/ingest/page/static/hushdex.js', false]] as const) {
  test(`${path} works by itself`, async () => {
    const { readFile } = await import('node:fs/promises')
    // From a data URL, it can import nothing.
    const bundle = (await import(`data:text/javascript;base64,${await readFile(new URL(path, import.meta.url), 'base64')}`)) as { Hushdex: typeof Hushdex }
    const fetch = (): Promise<Response> => Promise.resolve(frames(frame('000000')))
    const cid = 'bafkreicysg23kiwv34eg2d7qweipxwosdo2py4ldv42nbauguluen5v6am'
    assert.deepEqual(await new bundle.Hushdex({ index: 'http://index.invalid', exact: true, fetch }).find(cid), [])
    const relayed = (): Hushdex => new bundle.Hushdex({ relay: 'https://relay.invalid', allowPlainHttp: true, fetch })
    if (takesRelays) relayed()
    else assert.throws(relayed, /only direct lookups/)
  })
}
