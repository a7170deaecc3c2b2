// In hushdex.js this stands in for src/relay.ts and src/emoji.ts, which need other packages.

export function unavailable(): never {
  throw new TypeError('this file makes only direct lookups: for a relay, use the package hushdex, or its dist/hushdex.bundle.js')
}

export { unavailable as checkHop, unavailable as fetchPin, unavailable as fromEmoji, unavailable as encapsulate, unavailable as decapsulate, unavailable as withRelayPin }
