version: "2"
run:
  build-tags: [mutation]
linters:
  enable: [depguard, errorlint, misspell, nolintlint, unconvert, wastedassign]
  settings:
    # A layer imports only those after it: cli > verify > load > operator > node > storage > protocol >
    # payments > chain > platform. The longest matching prefix decides. Tests may use any layer.
    depguard:
      rules:
        verify:
          list-mode: lax
          files: ["**/internal/verify/**", "!$test"]
          deny: [{pkg: rowena.example/snownet/internal, desc: "verify imports only the layers after it"}]
          allow:
            - rowena.example/snownet/internal/verify
            - rowena.example/snownet/internal/load
            - rowena.example/snownet/internal/operator
            - rowena.example/snownet/internal/node
            - rowena.example/snownet/internal/storage
            - rowena.example/snownet/internal/protocol
            - rowena.example/snownet/internal/payments
            - rowena.example/snownet/internal/chain
            - rowena.example/snownet/internal/platform
        load:
          list-mode: lax
          files: ["**/internal/load/**", "!$test"]
          deny: [{pkg: rowena.example/snownet/internal, desc: "load imports only the layers after it"}]
          allow:
            - rowena.example/snownet/internal/load
            - rowena.example/snownet/internal/operator
            - rowena.example/snownet/internal/node
            - rowena.example/snownet/internal/storage
            - rowena.example/snownet/internal/protocol
            - rowena.example/snownet/internal/payments
            - rowena.example/snownet/internal/chain
            - rowena.example/snownet/internal/platform
        operator:
          list-mode: lax
          files: ["**/internal/operator/**", "!$test"]
          deny: [{pkg: rowena.example/snownet/internal, desc: "operator imports only the layers after it, and from node only nodeconfig, lineage and p2p"}]
          allow:
            - rowena.example/snownet/internal/operator
            - rowena.example/snownet/internal/node/nodeconfig
            - rowena.example/snownet/internal/node/lineage
            - rowena.example/snownet/internal/node/p2p
            - rowena.example/snownet/internal/storage
            - rowena.example/snownet/internal/protocol
            - rowena.example/snownet/internal/payments
            - rowena.example/snownet/internal/chain
            - rowena.example/snownet/internal/platform
        node:
          list-mode: lax
          files: ["**/internal/node/**", "!$test"]
          deny: [{pkg: rowena.example/snownet/internal, desc: "node imports only the layers after it"}]
          allow:
            - rowena.example/snownet/internal/node
            - rowena.example/snownet/internal/storage
            - rowena.example/snownet/internal/protocol
            - rowena.example/snownet/internal/payments
            - rowena.example/snownet/internal/chain
            - rowena.example/snownet/internal/platform
        storage:
          list-mode: lax
          files: ["**/internal/storage/**", "!$test"]
          deny: [{pkg: rowena.example/snownet/internal, desc: "storage imports only the layers after it"}]
          allow:
            - rowena.example/snownet/internal/storage
            - rowena.example/snownet/internal/protocol
            - rowena.example/snownet/internal/payments
            - rowena.example/snownet/internal/chain
            - rowena.example/snownet/internal/platform
        protocol:
          list-mode: lax
          files: ["**/internal/protocol/**", "!$test"]
          deny: [{pkg: rowena.example/snownet/internal, desc: "protocol imports only the layers after it"}]
          allow:
            - rowena.example/snownet/internal/protocol
            - rowena.example/snownet/internal/payments
            - rowena.example/snownet/internal/chain
            - rowena.example/snownet/internal/platform
        payments:
          list-mode: lax
          files: ["**/internal/payments/**", "!$test"]
          deny: [{pkg: rowena.example/snownet/internal, desc: "payments imports only the layers after it"}]
          allow:
            - rowena.example/snownet/internal/payments
            - rowena.example/snownet/internal/chain
            - rowena.example/snownet/internal/platform
        chain:
          list-mode: lax
          files: ["**/internal/chain/**", "!$test"]
          deny: [{pkg: rowena.example/snownet/internal, desc: "chain imports only the layers after it"}]
          allow:
            - rowena.example/snownet/internal/chain
            - rowena.example/snownet/internal/platform
        platform:
          list-mode: lax
          files: ["**/internal/platform/**", "!$test"]
          deny: [{pkg: rowena.example/snownet/internal, desc: "platform imports only the layers after it"}]
          allow:
            - rowena.example/snownet/internal/platform
        engine-parts:
          list-mode: lax
          files: ["**/internal/protocol/**", "!**/internal/protocol/engine/**", "!$test"]
          deny: [{pkg: rowena.example/snownet/internal/protocol/engine, desc: "the engine coordinates its parts, and none imports it"}]
        client:
          list-mode: lax
          files: ["**/client/*.go", "!$test"]
          deny: [{pkg: rowena.example/snownet/internal, desc: "the public client imports only chain and platform"}]
          allow:
            - rowena.example/snownet/internal/chain
            - rowena.example/snownet/internal/platform
formatters:
  enable: [gofmt]
