/**
 * Why a lookup failed. None of these says anything about who has the content.
 *
 * - `overloaded`: refused because of load. Try again in a second.
 * - `unavailable`: no answer that the index could vouch for came in time.
 * - `unauthorized`: the index needs a `token`, or does not know this one.
 * - `too-large`: the answer is past the protocol's limits.
 * - `denied`: the index's operator has taken the content down.
 * - `bad-answer`: the answer is malformed, or an entry for this hash does not open.
 * - `stale-pin`: the index does not have the pin's key.
 * - `mixed-indexes`: the URLs have led to more than one index. It lasts: make a new client, with `expect`.
 *   It also means that they have led to both a local copy and the index itself, which would get some of the lookups.
 * - `closed`: the client was closed.
 */
export type ErrorCode = 'overloaded' | 'unavailable' | 'unauthorized' | 'too-large' | 'denied' | 'bad-answer' | 'stale-pin' | 'mixed-indexes' | 'closed'

const meanings: Record<ErrorCode, string> = {
  overloaded: 'the index is overloaded',
  unavailable: 'the index is unavailable',
  unauthorized: 'the index has turned this reader away: its token is missing, wrong or revoked',
  'too-large': "the answer is past the protocol's limits",
  denied: "the index's operator has denied this content",
  'bad-answer': 'the index gave a damaged or forged answer',
  'stale-pin': "the index does not have the pin's key",
  'mixed-indexes': 'the URLs have led to different indexes',
  closed: 'the client is closed',
}

/** A failed lookup. */
export class HushdexError extends Error {
  override readonly name = 'HushdexError'

  constructor(readonly code: ErrorCode, detail?: string, options?: ErrorOptions) {
    super(detail === undefined ? meanings[code] : `${meanings[code]}: ${detail}`, options)
  }
}

export function hasCode(error: unknown, ...codes: ErrorCode[]): boolean {
  return error instanceof HushdexError && codes.includes(error.code)
}

/** Even a 404 is a failure: it comes from something that is not an index. */
export function statusError(url: string, status: number): HushdexError {
  if (status === 429) return new HushdexError('overloaded')
  if (status === 401) return new HushdexError('unauthorized', url)
  return new HushdexError('unavailable', `${url} answered ${status}${status < 500 ? ': check the URL' : ''}`)
}
