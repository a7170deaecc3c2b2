// The client that workers serve as hushdex.js. That file is committed, so it includes no other package, and therefore has no Oblivious HTTP.
import { type Options, Hushdex as Whole } from '../src/index.js'
import { unavailable } from './left-out.js'

export * from '../src/index.js'

export class Hushdex extends Whole {
  constructor(options: Options) {
    if (options.relay !== undefined) unavailable()
    super(options)
  }
}
