# The Helm chart, and the removal of terminated pods

## Problem
Voters had no manifest, and one killed replica made every change of permissions exit with status 6 until someone ran `fleet remove`.
A removal attests that a member neither serves nor enforces, so an automatic one needs proof.

## What proves that a pod has ended

| Option | Result |
|---|---|
| A `preStop` hook | Rejected. It runs while the process still serves, and not at all after a crash |
| A periodic `fleet remove --silent-for` | Rejected. It removes exactly the nodes that are cut off |
| The pod object is gone | Rejected. `--force` and the pod garbage collector delete the objects of pods that still run |
| The phase is `Failed` | Rejected. The garbage collector sets it for a deleted or out-of-service Node (`pkg/controller/podgc`), and leaves the containers' states |
| A terminal phase, a terminated container, no running one, and no `DeletionByPodGC` | Chosen. Only the kubelet produces that, after it has stopped the containers |

A machine that vanishes, as a spot instance does, has no kubelet to report. `--trust-node-deletion` covers it, and is off because `kubectl delete node` does not stop a machine.

The first rule asked only for a terminal phase without a running container. A status without any container passed it, so it now needs a terminated one.

Members are named `POD_NAME.POD_UID`. With the name alone, a delayed removal of a StatefulSet's pod could remove its successor while that is cut off.

**No finalizer.** One would keep each pod until its member is removed, so that no removal is missed. But a lost quorum or an uninstalled chart would then block the deletion of
pods, including the users' own with agents, and the remover would need write access. A missed removal is safe and visible. Two removers make it rare, and they need only the verb `watch`.

**No client-go.** The remover makes one kind of request, and is part of the one program, because the image has no shell.

The sidecar has no `--deregister-on-stop`: a failed probe sends SIGTERM to the agent alone, while its consumers keep enforcing.

## Formatting
An init container that formats an empty volume would also format a replaced disk, which then votes as if it had lost nothing. A switch that enables it can be left on.
So `voter.setup` renders the claims and Jobs *instead of* the StatefulSet: no cluster runs with it. The same Jobs run `restore`.

Keeping the StatefulSet and changing its command was rejected. Its rolling update would wait for the first voter to be ready, which needs the second.

## Disruption budgets across clusters
Three budgets of one voter each allow three of six to be down, which stops writes. The readiness probe therefore fails on every voter while any is missing, which exhausts all budgets.
The voters' Services publish addresses that are not ready, so no traffic depends on it. Evictions within one probe interval of each other can still both pass.

`voter.hostSharedMemory` is off because the `baseline` Pod Security Standard forbids `hostPath`. Without it a replaced pod needs an admission, and cannot count while the quorum depends on it.

## Validation
Decoding into `k8s.io/api` types finds unknown fields only. conda-forge has `kube-apiserver`, which also checks values, selectors, RBAC and Pod Security, starts in about 5 s,
and gives the remover a real watch. No container runtime was available, so the test takes the place of the kubelet and the controllers.
