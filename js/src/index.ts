export { Hushdex, type Options } from './client.js'
export type { Content } from './content.js'
export { type ErrorCode, HushdexError } from './errors.js'
export type { ProviderRecord } from './open.js'
