// All text reaches the document through textContent, so whatever a provider has written stays text.

export function element(id: string): HTMLElement {
  const found = document.getElementById(id)
  if (found === null) throw new Error(`the page has no #${id}`)
  return found
}

export function input(id: string): HTMLInputElement {
  return element(id) as HTMLInputElement
}

export function create(tag: string, text = ''): HTMLElement {
  return Object.assign(document.createElement(tag), { textContent: text })
}

/** Leaves an unchanged text alone, so that a screen reader does not repeat it. */
export function setText(id: string, text: string): void {
  if (element(id).textContent !== text) element(id).textContent = text
}

export type Row = readonly [name: string, value: string | undefined]

/** Fills a `dl` with the rows that have a value. It leaves an unchanged list alone, so that a selection in it lasts. */
export function fill(list: HTMLElement, rows: readonly Row[]): HTMLElement {
  const shown = rows.filter(([, value]) => value !== undefined && value !== '')
  if (list.textContent !== shown.flat().join('')) {
    list.replaceChildren(...shown.flatMap(([name, value = '']) => [
      create('dt', name),
      Object.assign(create('dd', value), { className: /^(\w{40,}$|\/)/.test(value) ? 'id' : '' }),
    ]))
  }
  return list
}

export function onSubmit(id: string, handle: () => void): void {
  element(id).addEventListener('submit', (event) => {
    event.preventDefault()
    handle()
  })
}

export function counted(n: number, noun: string): string {
  return `${n.toLocaleString('en')} ${noun}${n === 1 ? '' : 's'}`
}

export function messageOf(error: unknown): string {
  return error instanceof Error ? error.message : String(error)
}
