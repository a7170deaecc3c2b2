import { counted, create, element, setText } from './dom.js'

/** A chain's highest lag in each of some periods, oldest first. */
export interface Series {
  Seconds: number
  Lags: number[]
}

/** As in the chart's viewBox. */
const points = 60
const height = 100

let chosen = 0
let shown: readonly Series[] = []

function spanOf({ Seconds }: Series): string {
  const minutes = (Seconds * points) / 60
  return minutes < 60 ? `${minutes} min` : `${minutes / 60} h`
}

export function drawHistory(history: readonly Series[]): void {
  shown = history
  const series = history[chosen]
  element('history').hidden = series === undefined || !history.some(({ Lags }) => Lags.some((lag) => lag > 0))
  if (series === undefined) return
  const spans = element('spans')
  if (spans.children.length !== history.length) {
    spans.replaceChildren(...history.map((each, i) => {
      const button = create('button', spanOf(each))
      button.addEventListener('click', () => {
        chosen = i
        drawHistory(shown)
      })
      return button
    }))
  }
  Array.from(spans.children).forEach((button, i) => { button.setAttribute('aria-pressed', String(i === chosen)) })
  const lags = series.Lags
  const peak = Math.max(0, ...lags)
  const steps = lags.map((lag) => `V${height - (height * lag) / Math.max(peak, 1)}h1`).join('')
  element('area').setAttribute('d', `M${points - lags.length} ${height}${steps}V${height}Z`)
  element('chart').setAttribute('aria-label', `At most ${counted(peak, 'advertisement')} behind in the last ${spanOf(series)}`)
  setText('peak', peak.toLocaleString('en'))
  setText('since', `${spanOf(series)} ago`)
}
