import assert from 'node:assert/strict'
import { test } from 'node:test'
import { protocolsOf } from '../dist/metadata.js'
import { hex } from './fixtures.js'

test('the HTTP protocols may have no payload', () => {
  for (const metadata of ['a012b012', 'a01200b012', 'a012b01200', 'a0120178b01200']) {
    assert.deepEqual(protocolsOf(hex(`${metadata}8080c00100`)), ['transport-ipfs-gateway-http', 'transport-filecoin-piece-http', '0x300000'])
  }
})

test('transport-filecoin-piece-acl has its name', () => {
  assert.deepEqual(protocolsOf(hex('8012a21200')), ['transport-bitswap', 'transport-filecoin-piece-acl'])
})
