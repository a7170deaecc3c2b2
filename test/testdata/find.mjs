// Prints what the installed package finds: a line of JSON for each multihash after the options.
import { Hushdex } from 'hushdex'

const [options, ...hashes] = process.argv.slice(2)
const index = new Hushdex(JSON.parse(options))
const base64 = (bytes) => Buffer.from(bytes).toString('base64')
for (const hash of hashes) {
  const records = await index.find(hash)
  console.log(JSON.stringify(records.map((r) => ({ ...r, contextId: base64(r.contextId), metadata: base64(r.metadata) }))))
}
