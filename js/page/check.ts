// Asks the worker whether a peer or an advertisement is indexed.
import { type Series, drawHistory } from './chart.js'
import { counted, element, fill, input, messageOf, setText } from './dom.js'

/** The answer to /explain/{id}. */
interface Explanation {
  State: string
  Summary: string
  Reason?: string
  Cause?: string
  Delay?: string
  Estimate?: string
  Next: string
  Lag: number
  History?: Series[]
  Details?: { Name: string; Value: string }[]
}

const tones: Record<string, string> = { acknowledged: 'good', queued: '', 'in-progress': '', waiting: 'bad', rejected: 'bad', hidden: 'bad' }
const soonMs = 2000
const laterMs = 15_000

/** Matches peer IDs that hold a key, or that are CIDs of one. A peer ID that starts with Qm looks just like a CID of content. */
const surelyPeer = /^(12D3KooW\w{44}|16Uiu2HA\w{45}|k51\w{59}|bafz\w{55,})$/
/** Matches what could be a peer ID or an advertisement: all but URLs, paths, and the CIDs of raw blocks and of UnixFS. */
const maybeSubject = /^(?!bafk|bafyb)[\w-]{16,}$/

let watching = new AbortController()

function show(e: Explanation): void {
  element('answer').className = `card ${tones[e.State] ?? 'warn'}`
  setText('summary', e.Summary)
  fill(element('findings'), [
    ['Behind by', e.Lag > 0 ? counted(e.Lag, 'advertisement') : ''],
    ['Cause of delay', e.Cause === undefined ? '' : `${e.Cause}\n${e.Delay?.replace(/(\d) (m?s)\b/, '$1\u00a0$2') ?? ''}`],
    ['Reason', e.Reason],
    ['Estimate', e.Estimate],
    ['What to do', e.Next],
  ])
  drawHistory(e.History ?? [])
  fill(element('details'), (e.Details ?? []).map(({ Name, Value }) => [Name, Value]))
}

function showOnly(card?: string): void {
  for (const id of ['warning', 'failure', 'answer']) element(id).hidden = id !== card
}

/** Returns when to ask again, if ever. */
async function refresh(subject: string, signal: AbortSignal): Promise<number | undefined> {
  let again: number | undefined = soonMs
  try {
    const response = await fetch(`explain/${encodeURIComponent(subject)}`, { signal })
    if (response.status === 400) again = undefined
    if (!response.ok) throw new Error((await response.text()).slice(0, 500))
    const explanation = (await response.json()) as Explanation
    show(explanation)
    showOnly('answer')
    return explanation.Estimate === undefined ? laterMs : soonMs
  } catch (error) {
    if (signal.aborted) return undefined
    setText('failure', again === undefined ? messageOf(error) : `The index did not answer, so this page keeps trying: ${messageOf(error)}`)
    showOnly('failure')
    return again
  }
}

async function watch(subject: string): Promise<void> {
  const { signal } = watching
  history.replaceState(null, '', `#${subject}`)
  showOnly()
  for (let again = await refresh(subject, signal); again !== undefined && !signal.aborted;) {
    await new Promise((resolve) => setTimeout(resolve, again))
    if (!document.hidden) again = await refresh(subject, signal)
  }
}

/** Shows the state of what the first field names. Nothing that could be content is sent before the visitor agrees. */
export function check(lookUp: (content: string) => void): void {
  watching.abort()
  watching = new AbortController()
  const subject = input('subject').value.trim()
  if (surelyPeer.test(subject)) {
    void watch(subject)
    return
  }
  const maySend = maybeSubject.test(subject)
  setText('warning-text', maySend
    ? 'Nothing has been sent. If this is your advertisement or peer ID, it is public anyway. If it is content, sending it tells the index what you are looking for.'
    : 'Nothing has been sent, since this is neither a peer ID nor the CID of an advertisement. If it is content, you can look it up without sending it.')
  element('send').hidden = !maySend
  element('send').onclick = () => void watch(subject)
  element('keep').onclick = () => {
    showOnly()
    input('subject').value = ''
    history.replaceState(null, '', location.pathname)
    lookUp(subject)
  }
  showOnly('warning')
}
