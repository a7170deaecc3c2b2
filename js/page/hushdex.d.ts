// A worker serves the whole client as hushdex.js, beside the page's script.
export * from '../src/index.js'
