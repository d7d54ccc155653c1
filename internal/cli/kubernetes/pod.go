// Package kubernetes removes the replicas and agents of terminated pods from the roster. See journal/kubernetes.md.
package kubernetes

import "slices"

// pod holds the fields of a v1 Pod that show whether its containers can still run.
type pod struct {
	Metadata struct {
		Name            string `json:"name"`
		UID             string `json:"uid"`
		ResourceVersion string `json:"resourceVersion"`
	} `json:"metadata"`
	Status struct {
		Phase                      string            `json:"phase"`
		Conditions                 []podCondition    `json:"conditions"`
		InitContainerStatuses      []containerStatus `json:"initContainerStatuses"`
		ContainerStatuses          []containerStatus `json:"containerStatuses"`
		EphemeralContainerStatuses []containerStatus `json:"ephemeralContainerStatuses"`
	} `json:"status"`
}

type podCondition struct {
	Reason string `json:"reason"`
}

type containerStatus struct {
	State struct {
		Running    *struct{} `json:"running"`
		Terminated *struct{} `json:"terminated"`
	} `json:"state"`
}

// getMemberName returns the --name of the pod's replica or agent. It has the UID, because a later pod can have the same name.
func (p *pod) getMemberName() string { return p.Metadata.Name + "." + p.Metadata.UID }

// hasTerminalPhase is also true for a pod that the control plane has failed.
func (p *pod) hasTerminalPhase() bool {
	return p.Status.Phase == "Succeeded" || p.Status.Phase == "Failed"
}

// hasLostItsNode reports whether the control plane has failed the pod, because its Node is deleted or out of service.
// In the second case it adds no condition, but it leaves the kubelet's last report of running containers.
func (p *pod) hasLostItsNode() bool {
	return p.hasTerminalPhase() && (p.hasContainer(isRunning) || slices.Contains(p.Status.Conditions, podCondition{Reason: "DeletionByPodGC"}))
}

// isReportedTerminated reports whether the pod's kubelet has stopped all of its containers for good.
// A kubelet that rejects a pod, as it can when it restarts, reports no container before it has stopped them.
func (p *pod) isReportedTerminated() bool {
	return p.hasTerminalPhase() && !p.hasLostItsNode() && p.hasContainer(isTerminated)
}

func (p *pod) hasContainer(matches func(containerStatus) bool) bool {
	return slices.ContainsFunc(slices.Concat(p.Status.InitContainerStatuses, p.Status.ContainerStatuses, p.Status.EphemeralContainerStatuses), matches)
}

func isRunning(container containerStatus) bool    { return container.State.Running != nil }
func isTerminated(container containerStatus) bool { return container.State.Terminated != nil }
