// Prints, sorted, the URLs that Helia would fetch a CID from. It asks a gateway, without or with its usual filters, or an index.
import { delegatedHTTPRouter } from '@helia/delegated-routing-client'
import { hushdexRouter } from 'hushdex/helia'
import { CID } from 'multiformats/cid'
import { findHttpGatewayProviders } from './node_modules/@helia/trustless-gateway-client/dist/src/utils.js'

// Helia needs this, and Node 20 lacks it.
Promise.withResolvers ??= () => {
  const ends = {}
  ends.promise = new Promise((resolve, reject) => Object.assign(ends, { resolve, reject }))
  return ends
}

const [way, url, cid] = process.argv.slice(1)
const silent = Object.assign(() => {}, { error() {}, trace() {} })
const logger = { forComponent: () => silent }
const filters = way === 'filtered' ? {} : { filterAddrs: [], filterProtocols: [] }
const router = way === 'router' ? hushdexRouter({ index: url }) : delegatedHTTPRouter({ url, ...filters })({ logger })
const urls = []
for await (const provider of findHttpGatewayProviders(CID.parse(cid), router, logger, false, false)) urls.push(provider.url.origin)
console.log(urls.sort().join('\n'))
