// Asks an index with ohttp-ts alone, as its manual shows, and prints the response. The Go tests run it.
import { AEAD_AES_128_GCM, CipherSuite, KDF_HKDF_SHA256, KEM_DHKEM_X25519_HKDF_SHA256 } from 'hpke'
import { KeyConfig, OHTTPClient } from 'ohttp-ts'
import { hex, toHex } from './fixtures.js'

const [gateway = '', relay = '', lookup = ''] = process.argv.slice(2)
const suite = new CipherSuite(KEM_DHKEM_X25519_HKDF_SHA256, KDF_HKDF_SHA256, AEAD_AES_128_GCM)
const keys = KeyConfig.parseMultiple(new Uint8Array(await (await fetch(gateway)).arrayBuffer()))
const request = new Request('https://find.example/hushdex/v1/lookup', { method: 'POST', body: hex(lookup) })
const { init, context } = await new OHTTPClient(suite, KeyConfig.select(suite, keys)).encapsulateRequest(request)
const response = await context.decapsulateResponse(await fetch(relay, init))
console.log(response.status, response.headers.get('Content-Type'), toHex(new Uint8Array(await response.arrayBuffer())))
