// Looks up one multihash at a steady rate, and prints how many lookups failed or took over 40 ms. It starts at the first URL.
import { setTimeout } from 'node:timers/promises'
import { Hushdex } from '../../js/dist/index.js'

const [urls, hash, perSecond, seconds] = process.argv.slice(2)
Math.random = () => 0
const index = new Hushdex({ index: JSON.parse(urls) })
await Promise.all(Array.from({ length: 20 }, () => index.find(hash)))
const [began, lookups] = [performance.now(), []]
for (let i = 0; i < perSecond * seconds; i++) {
  const due = began + (1000 * i) / perSecond
  if (due > performance.now()) await setTimeout(due - performance.now())
  lookups.push(index.find(hash).then((records) => records.length !== 1 || performance.now() - due > 40, () => true))
}
console.log((await Promise.all(lookups)).filter(Boolean).length)
