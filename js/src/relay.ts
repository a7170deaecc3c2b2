// Oblivious HTTP (RFC 9458). Before encapsulation, a request is the same as the Go client's, byte for byte.
import { KEM_DHKEM_X25519_HKDF_SHA256 } from '@panva/hpke-noble'
import { BHttpDecoder } from 'bhttp-ts'
import { AEAD_AES_128_GCM, CipherSuite, KDF_HKDF_SHA256 } from 'hpke'
import { equals } from 'multiformats/bytes'
import { KeyConfig, OHTTPClient } from 'ohttp-ts'
import { type Cached, sleep } from './async.js'
import { type Bytes, ascii, concat, padded } from './codec.js'
import { HushdexError, hasCode, statusError } from './errors.js'
import { type Fetch, type Reply, isExposed, read, request } from './http.js'
import { type Pin, parseBits } from './pin.js'
import { lookupPath, maxResponseSize } from './protocol.js'
import { type Identity, identityIn } from './tally.js'

const paddedRequestSize = 128
const maxKeysSize = 16 * 1024
/** Bounds how long a relay can make a reader keep a pin. */
const maxPinSeconds = 3600
const maxPinWaitMs = 2000
/** A relay keeps its pin longer than a reader does: by the second that it rounds off, and the request's time. */
const pinOverlapMs = 2000
const pinPollMs = 250
const keyProblem = 'https://iana.org/assignments/http-problem-types#ohttp-key'

/** X25519 is in JavaScript, since Web Crypto has it only from Safari 17 and Chrome 133. */
function suite(): CipherSuite {
  return new CipherSuite(KEM_DHKEM_X25519_HKDF_SHA256, KDF_HKDF_SHA256, AEAD_AES_128_GCM)
}

/** Encodes a lookup as Binary HTTP with no fields. Every length is under 64, and so takes one byte. */
function binaryRequest(lookup: Bytes): Bytes {
  const control = ['POST', 'https', 'hushdex.invalid', lookupPath].map((text) => concat([text.length], ascii(text)))
  return padded(concat([0], ...control, [0, lookup.length], lookup), paddedRequestSize)
}

/** Refuses plain HTTP beyond loopback. A relay passes encapsulated bytes on unchanged, so whoever sees them on both hops knows who asked. */
export function checkHop(relay: string): void {
  if (isExposed(relay)) {
    throw new TypeError(`${relay}: plain HTTP would let an observer match sealed requests across the relay: use https, or set allowPlainHttp`)
  }
}

/** An encapsulated lookup, and how to open its response. */
export interface Encapsulated {
  body: Bytes
  open: (response: Bytes) => Promise<Uint8Array>
}

export async function encapsulate(pin: Pin, lookup: Bytes): Promise<Encapsulated> {
  // The identifiers are those of X25519, and of HKDF-SHA256 with AES-128-GCM.
  const key = KeyConfig.parse(concat([pin.keyId, 0, 0x20], pin.publicKey, [0, 4, 0, 1, 0, 1]))
  const { encapsulatedRequest, context } = await new OHTTPClient(suite(), key, { maxMessageSize: maxResponseSize })
    .encapsulate(binaryRequest(lookup))
    .catch((cause: unknown) => {
      throw new HushdexError('bad-answer', "the index's key is unusable", { cause })
    })
  return { body: encapsulatedRequest, open: (response) => context.decryptResponse(response) }
}

/** Returns the reply that is encapsulated in a relay's. */
export async function decapsulate(relay: string, encapsulated: Encapsulated, outer: Reply): Promise<Reply> {
  if (outer.status !== 200) {
    throw isKeyProblem(outer.body) ? new HushdexError('stale-pin') : statusError(relay, outer.status)
  }
  if (outer.type !== 'message/ohttp-res') throw new HushdexError('unavailable', `${relay} is not an Oblivious HTTP relay`)
  try {
    return await read(new BHttpDecoder().decodeResponse(await encapsulated.open(outer.body)), maxResponseSize)
  } catch (cause) {
    throw new HushdexError('bad-answer', 'the sealed response does not open', { cause })
  }
}

function isKeyProblem(body: Bytes): boolean {
  try {
    return (JSON.parse(new TextDecoder().decode(body)) as { type?: unknown }).type === keyProblem
  } catch {
    return false
  }
}

/** A relay's pin, when to ask again, and the index that the relay says it is of. */
export interface Offer {
  value: Pin
  expires: number
  from: Identity
}

/** Asks a relay for the pin that it gives all its readers. */
export async function fetchPin(fetch: Fetch, relay: string, signal: AbortSignal): Promise<Offer> {
  const asked = performance.now()
  const reply = await request(fetch, relay, { headers: { Accept: 'application/ohttp-keys' }, signal }, maxKeysSize)
  if (reply.status === 429 || reply.status >= 500) throw statusError(relay, reply.status)
  const prefixBits = parseBits(reply.headers.get('Hushdex-Prefix-Bits'))
  if (reply.status !== 200 || reply.type !== 'application/ohttp-keys' || prefixBits === undefined) {
    throw new HushdexError('unavailable', `${relay} does not pass on the index's key, so give a pin`)
  }
  const seconds = Math.min(Number(/^max-age=(\d+)$/.exec(reply.headers.get('Cache-Control') ?? '')?.[1] ?? 0), maxPinSeconds)
  const expires = asked + Number(/^\d{1,4}$/.exec(reply.headers.get('Hushdex-Max-Age-Ms') ?? '')?.[0] ?? 1000 * seconds)
  try {
    const { keyId, publicKey } = KeyConfig.select(suite(), KeyConfig.parseMultiple(reply.body))
    return { value: { prefixBits, keyId, publicKey: new Uint8Array(publicKey) }, expires, from: identityIn(reply.headers) }
  } catch (cause) {
    throw new HushdexError('bad-answer', 'no usable key', { cause })
  }
}

/**
 * Asks with the relay's pin. That may have just gone out of date, and then this
 * waits for the next, which the relay's other readers get at the same time.
 */
export async function withRelayPin<T>(pins: Cached<Pin>, ask: (pin: Pin) => Promise<T>, signal: AbortSignal): Promise<T> {
  const pin = await pins.get()
  const expires = pins.expires
  return ask(pin)
    .catch(async (error: unknown) => {
      if (!hasCode(error, 'stale-pin', 'too-large')) throw error
      const next = await nextPin(pins, pin, expires, signal)
      if (next === undefined) throw error
      return ask(next)
    })
    .catch((error: unknown) => {
      throw hasCode(error, 'stale-pin') ? new HushdexError('unavailable', 'it does not have the key that the relay passed on') : error
    })
}

/** Returns another pin if the relay has one soon after the old one expires. */
async function nextPin(pins: Cached<Pin>, old: Pin, expires: number, signal: AbortSignal): Promise<Pin | undefined> {
  for (const end = Math.min(expires, performance.now() + maxPinWaitMs) + pinOverlapMs; performance.now() < end; ) {
    await sleep(pinPollMs, signal)
    const pin = await pins.get()
    if (pin.prefixBits !== old.prefixBits || !equals(pin.publicKey, old.publicKey)) return pin
  }
  return undefined
}
