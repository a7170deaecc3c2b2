version: "2"

run:
  build-tags: [install, kube, npm]

linters:
  default: standard
  enable:
    - asciicheck
    - bodyclose
    - copyloopvar
    - durationcheck
    - errorlint
    - forbidigo
    - gocheckcompilerdirectives
    - intrange
    - makezero
    - misspell
    - nilnesserr
    - nolintlint
    - reassign
    - revive
    - unconvert
    - usestdlibvars
    - wastedassign
  settings:
    errcheck:
      exclude-functions:
        # A client that has gone away is nobody's error.
        - (net/http.ResponseWriter).Write
    forbidigo:
      forbid:
        - pattern: ^http\.(DefaultClient|Get|Head|Post|PostForm)$
          msg: it follows any redirect, so use a client with outside.StayOnServer
        - pattern: ^http\.DefaultTransport$
          msg: it keeps a dead HTTP/2 connection, so use dial.NewTransport
    govet:
      enable: [nilness, unusedwrite]
    nolintlint:
      allow-unused: true
      require-explanation: true
      require-specific: true
    revive:
      rules:
        - name: context-keys-type
        - name: error-naming
        - name: exported
          arguments: [disable-stuttering-check, disable-checks-on-methods]
        - name: package-comments
        - name: receiver-naming
        - name: superfluous-else
        - name: var-naming
  exclusions:
    presets: [std-error-handling]
    rules:
      # These ask only servers that they have started themselves.
      - linters: [forbidigo]
        path: _test\.go$|^test/|^internal/(lab|synth)/

formatters:
  enable: [gofmt, goimports]
  settings:
    goimports:
      local-prefixes: [github.com/hushdex/hushdex]

issues:
  max-issues-per-linter: 0
  max-same-issues: 0
