// The script of the public page at an ingest URL.
import { check } from './check.js'
import { element, input, onSubmit, setText } from './dom.js'
import { describePrivacy, find } from './find.js'

function lookUp(content: string): void {
  input('content').value = content
  element('find').scrollIntoView({ block: 'center' })
  void find()
}

/** A link names its subject after the #, which browsers do not send. */
function followLink(): void {
  if (location.hash.length <= 1) return
  input('subject').value = location.hash.slice(1)
  check(lookUp)
}

async function showSize(): Promise<void> {
  const response = await fetch('stats')
  if (!response.ok) return
  const { EntriesCount } = (await response.json()) as { EntriesCount: number }
  setText('size', `${new Intl.NumberFormat('en', { notation: 'compact', compactDisplay: 'long' }).format(EntriesCount)} entries`)
}

onSubmit('check', () => { check(lookUp) })
onSubmit('find', () => void find())
addEventListener('hashchange', followLink)
describePrivacy()
followLink()
showSize().catch(() => { /* The page is whole without it. */ })
