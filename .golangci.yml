version: "2"
linters:
  default: standard
  enable: [bodyclose, copyloopvar, depguard, errorlint, exhaustive, gocritic, misspell, nilerr, unconvert, unparam, usestdlibvars]
  settings:
    # A layer imports only itself and the layers that it lists. docs/design/architecture.md describes them.
    depguard:
      rules:
        base:
          list-mode: lax
          files: ["**/internal/base/**", "!$test"]
          allow:
            - github.com/lemonfield-pay/parakv/internal/base
          deny:
            - pkg: github.com/lemonfield-pay/parakv/internal
            - pkg: github.com/lemonfield-pay/parakv/client
        storage:
          list-mode: lax
          files: ["**/internal/storage/**", "!$test"]
          allow:
            - github.com/lemonfield-pay/parakv/internal/base
            - github.com/lemonfield-pay/parakv/internal/storage
          deny:
            - pkg: github.com/lemonfield-pay/parakv/internal
            - pkg: github.com/lemonfield-pay/parakv/client
        network:
          list-mode: lax
          files: ["**/internal/network/**", "!$test"]
          allow:
            - github.com/lemonfield-pay/parakv/internal/base
            - github.com/lemonfield-pay/parakv/internal/storage
            - github.com/lemonfield-pay/parakv/internal/network
          deny:
            - pkg: github.com/lemonfield-pay/parakv/internal
            - pkg: github.com/lemonfield-pay/parakv/client
        cluster:
          list-mode: lax
          files: ["**/internal/cluster/**", "!$test"]
          allow:
            - github.com/lemonfield-pay/parakv/internal/base
            - github.com/lemonfield-pay/parakv/internal/storage
            - github.com/lemonfield-pay/parakv/internal/network
            - github.com/lemonfield-pay/parakv/internal/cluster
          deny:
            - pkg: github.com/lemonfield-pay/parakv/internal
            - pkg: github.com/lemonfield-pay/parakv/client
        transaction:
          list-mode: lax
          files: ["**/internal/transaction/**", "!$test"]
          allow:
            - github.com/lemonfield-pay/parakv/internal/base
            - github.com/lemonfield-pay/parakv/internal/storage
            - github.com/lemonfield-pay/parakv/internal/network
            - github.com/lemonfield-pay/parakv/internal/cluster
            - github.com/lemonfield-pay/parakv/internal/transaction
          deny:
            - pkg: github.com/lemonfield-pay/parakv/internal
            - pkg: github.com/lemonfield-pay/parakv/client
        replication:
          list-mode: lax
          files: ["**/internal/replication/**", "!$test"]
          allow:
            - github.com/lemonfield-pay/parakv/internal/base
            - github.com/lemonfield-pay/parakv/internal/storage
            - github.com/lemonfield-pay/parakv/internal/network
            - github.com/lemonfield-pay/parakv/internal/cluster
            - github.com/lemonfield-pay/parakv/internal/transaction
            - github.com/lemonfield-pay/parakv/internal/replication
          deny:
            - pkg: github.com/lemonfield-pay/parakv/internal
            - pkg: github.com/lemonfield-pay/parakv/client
        node:
          list-mode: lax
          files: ["**/internal/node/**", "!$test"]
          allow:
            - github.com/lemonfield-pay/parakv/internal/base
            - github.com/lemonfield-pay/parakv/internal/storage
            - github.com/lemonfield-pay/parakv/internal/network
            - github.com/lemonfield-pay/parakv/internal/cluster
            - github.com/lemonfield-pay/parakv/internal/transaction
            - github.com/lemonfield-pay/parakv/internal/replication
            - github.com/lemonfield-pay/parakv/internal/node
          deny:
            - pkg: github.com/lemonfield-pay/parakv/internal
            - pkg: github.com/lemonfield-pay/parakv/client
        admin:
          list-mode: lax
          files: ["**/internal/admin/**", "!$test"]
          allow:
            - github.com/lemonfield-pay/parakv/internal/base
            - github.com/lemonfield-pay/parakv/internal/network
            - github.com/lemonfield-pay/parakv/internal/admin
          deny:
            - pkg: github.com/lemonfield-pay/parakv/internal
        server:
          list-mode: lax
          files: ["**/internal/server/**", "!$test"]
          deny:
            - pkg: github.com/lemonfield-pay/parakv/internal/harness
            - pkg: github.com/lemonfield-pay/parakv/internal/cli
        harness:
          list-mode: lax
          files: ["**/internal/harness/**", "!$test"]
          deny:
            - pkg: github.com/lemonfield-pay/parakv/internal/cli
        client:
          list-mode: lax
          files: ["${base-path}/client/*.go", "!$test"]
          allow:
            - github.com/lemonfield-pay/parakv/internal/base
            - github.com/lemonfield-pay/parakv/internal/network
          deny:
            - pkg: github.com/lemonfield-pay/parakv/internal
        public:
          list-mode: lax
          files: ["${base-path}/api/**", "${base-path}/examples/**", "${base-path}/spec/**", "!$test"]
          deny:
            - pkg: github.com/lemonfield-pay/parakv/internal
    exhaustive:
      default-signifies-exhaustive: true
      ignore-types: "raftpb\\."
  exclusions:
    presets: [std-error-handling]
formatters:
  enable: [gofmt, goimports]
