# Designs that are built but not merged

Each commit is in the history of main, without its changes. Cherry-pick it, with its ancestors that main lacks in content.

| Commit | Design | State |
|---|---|---|
| ffd6a11e and its six predecessors | Timestamp bounds, paged filters and larger caches for cold reads | Storage tests pass. The cost on small data is unmeasured |
