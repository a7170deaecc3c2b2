// Looks content up privately. The requests go from the browser to the read side, and never to the worker that serves this page.
import { counted, create, element, fill, input, messageOf, setText } from './dom.js'
import type { Hushdex, Options, ProviderRecord } from './hushdex.js'

const options = JSON.parse(document.body.dataset.lookups ?? '{}') as Options & { private?: boolean }
/** Keeps a popular CID from filling a phone's screen without end. */
const maxShown = 100

let client: Hushdex | undefined
let finding = new AbortController()

/** Says why this page cannot make lookups, if it cannot. */
function obstacle(): string | undefined {
  if (options.private === true) return 'This index is private, so this page cannot look content up. Ask its operator for a key, and use that with hushdex find.'
  if (!isSecureContext) return 'Private lookups need Web Crypto, which browsers offer only to a page that is served over HTTPS.'
  if (options.index === undefined) return 'The index has no address for lookups just now. Load this page again later.'
  return undefined
}

export function describePrivacy(): void {
  setText('privacy', obstacle() ?? 'The CID stays in your browser. The index gets only the first bits of a second hash of it, which other content shares. It does see your IP address.')
}

function show(tone: string, summary: string, ...parts: HTMLElement[]): void {
  Object.assign(element('found'), { className: `card ${tone}`, hidden: false })
  setText('found-summary', summary)
  element('records').replaceChildren(...parts)
}

function contextText(id: Uint8Array): string {
  const printable = id.every((byte) => byte >= 0x20 && byte < 0x7f)
  return printable ? String.fromCharCode(...id) : `${btoa(String.fromCharCode(...id))} (base64)`
}

function describe(record: ProviderRecord): HTMLElement {
  return fill(create('dl'), [
    ['Provider', record.provider],
    ['Addresses', record.addrs.join('\n')],
    ['Protocols', record.protocols.join(', ')],
    ['Context', contextText(record.contextId)],
  ])
}

export async function find(): Promise<void> {
  finding.abort()
  const { signal } = (finding = new AbortController())
  const content = input('content').value
  const why = obstacle()
  if (why !== undefined) {
    show('warn', 'Nothing was looked up', create('p', why))
    return
  }
  show('', 'Looking…')
  try {
    const { Hushdex } = await import('./hushdex.js')
    client ??= new Hushdex(options)
    const records = await client.find(content, { signal })
    const providers = new Set(records.map(({ provider }) => provider)).size
    const rest = records.length > maxShown ? [create('p', `${counted(records.length - maxShown, 'more record')} not shown.`)] : []
    if (providers === 0) show('warn', 'No provider has advertised it to this index')
    else show('good', `Found at ${counted(providers, 'provider')}`, ...records.slice(0, maxShown).map(describe), ...rest)
  } catch (error) {
    if (!signal.aborted) show('bad', 'The lookup failed', create('p', `This says nothing about who has the content. The error was: ${messageOf(error)}`))
  }
}
