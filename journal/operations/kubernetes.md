# The Kubernetes layout

This entry was reconstructed from `deploy/kubernetes.yml`, `deploy/Containerfile` and commits 1066304e and 2d050f72. The
alternatives are compared by reasoning. **Neither file has run on a container engine,** so there are no figures. A Kubernetes
1.34 API server accepted the manifest, and `TestKubernetesManifestHasValidNodeFlags` parses its flags.

## Problem

Kubernetes restarts and moves pods by its own rules. Three of parakv's rules must survive that:

1. Nodes of two zones are never down at once, because they can be the majority of a group.
2. A node keeps its zone and its data.
3. A node without the [record of its last run](../bugs/recovery/run-number-guard-fails-open.md) counts only after both other
   zones have answered, and a container's own files do not outlive it.

## Choices

| Question | Choice | Alternative, and its drawback |
|---|---|---|
| Workload | One StatefulSet, spread over three zones | One set per zone can name its zone in a flag, but the sets update independently, so one change stops three nodes at once |
| A node's zone | The pod's label `topology.kubernetes.io/zone` | Asking the API server works before Kubernetes 1.35, but needs a token, a role and an init container |
| Disruption budget | One unavailable pod in the whole cluster | A budget per zone permits one in each zone at the same time |
| Run record | A second volume | On the data volume, it returns to a snapshot together with the data and detects nothing. An `emptyDir` loses it with each pod |
| Start order | `Parallel`, with the addresses of unready pods published | The default order waits for the first pod, which is never ready without the others |
| Readiness | `/readyz`: the node could stand in for a peer | With "accepts requests", an update stops the next node while this one is still catching up |
| Liveness | `/healthz`: the process responds | A probe of the cluster's health restarts nodes that only wait for their peers |
| Probes | Plain HTTP | The kubelet's probes cannot present a client certificate |
| Image | Debian, with a cgo build | The static build has the block cache on Go's heap |

## Costs

- The plain probes need `--insecure`, which looks alarming. With `--tls-directory`, port 7400 still requires a certificate, and
  the HTTP port serves only the probes and `/metrics`.
- An update restarts one pod at a time, although a whole zone could restart together.
- All nodes share one wildcard certificate, so one node cannot be revoked alone.
- Clients must run in the same Kubernetes cluster, because they connect to each node by its name.
- Each replacement of a data volume uses one of the 4,095 node IDs. `parakv_remaining_node_ids` has an alert for that.
