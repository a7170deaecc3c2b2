import type { Fetch } from './http.js'
import { isExposed } from './http.js'

/** Returns a `fetch` that sends a reader's key with every request. It refuses `urls` that would expose it. Its errors never quote the token. */
export function withToken(fetch: Fetch, token: string, urls: readonly string[]): Fetch {
  if (!/^hdxr_[A-Z2-7]{52}$/.test(token)) throw new TypeError('the token must be the last line that `hushdex reader add` printed, which starts with hdxr_')
  const exposed = urls.find(isExposed)
  if (exposed !== undefined) throw new TypeError(`anyone on the way to ${exposed} could read the token: use https, or set allowPlainHttp`)
  return (url, init) => {
    const headers = new Headers(init.headers)
    headers.set('Authorization', `Bearer ${token}`)
    return fetch(url, { ...init, headers })
  }
}
