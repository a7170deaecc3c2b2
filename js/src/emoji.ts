import { base256emoji } from 'multiformats/bases/base256emoji'

/** Decodes multibase's base256emoji, with its prefix. */
export function fromEmoji(text: string): Uint8Array {
  return base256emoji.decode(text)
}
