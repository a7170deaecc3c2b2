import assert from 'node:assert/strict'
import { test } from 'node:test'
import { type Content, Hushdex } from 'hushdex'
import { frame, frames, hex, sharedCases, toHex } from './fixtures.js'

/** Each text's multihash, which is empty if it has none, and whether some bytes are one. */
const { texts, multihashes } = sharedCases('names') as { texts: Record<string, string>; multihashes: Record<string, boolean> }

async function requestFor(content: Content): Promise<string> {
  let sent = ''
  const fetch = (_: string, { body }: RequestInit): Promise<Response> => {
    if (body instanceof Uint8Array) sent = toHex(body)
    return Promise.resolve(frames(frame('000000')))
  }
  await new Hushdex({ index: 'http://index.invalid', exact: true, fetch }).find(content)
  assert.notEqual(sent, '')
  return sent
}

async function expect(content: Content, multihash: string): Promise<void> {
  if (multihash === '') await assert.rejects(requestFor(content), TypeError)
  else assert.equal(await requestFor(content), await requestFor(hex(`0155${multihash}`)))
}

for (const [text, multihash] of Object.entries(texts)) test(`the text ${JSON.stringify(text)}`, () => expect(text, multihash))
for (const [bytes, valid] of Object.entries(multihashes)) test(`the bytes ${bytes}`, () => expect(hex(bytes), valid ? bytes : ''))
