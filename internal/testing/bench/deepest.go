package bench

import (
	"context"
	"slices"
)

// connectDeepest starts the replicas of ReplicaCounts, and connects to the deepest replica of each
// region unless that is its gateway. The caller closes the clients, after an error too.
func (r *Run) connectDeepest(ctx context.Context) ([]Gateway, error) {
	if err := r.addReplicas(ctx); err != nil {
		return nil, err
	}
	hasOtherReplica := slices.ContainsFunc(r.Cluster.GetNodes(), func(node Endpoint) bool { return !node.IsVoter && !r.isGateway(node) })
	if r.System.IsPeer || !hasOtherReplica && len(r.ReplicaCounts) == 0 {
		return nil, nil
	}
	inspector := r.newInspector()
	defer inspector.pool.Close()
	replicas, err := inspector.listReplicas(ctx, r.Gateways[0].Endpoint)
	if err != nil {
		return nil, err
	}
	deepest, err := connectDeepestReplicas(r, replicas)
	for _, gateway := range deepest {
		if err == nil {
			err = r.waitForSavedWrites(ctx, gateway) // An observer cannot check the import, whose records share versions.
		}
	}
	return slices.DeleteFunc(deepest, func(gateway Gateway) bool {
		if r.isGateway(gateway.Endpoint) {
			_ = gateway.Client.Close() // It has sent nothing.
		}
		return r.isGateway(gateway.Endpoint)
	}), err
}
