package planner

import (
	"errors"
	"fmt"
	"slices"

	"github.com/dorellpay/onelog/internal/format"
	adminv1 "github.com/dorellpay/onelog/proto/onelog/admin/v1"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// RecoveryGap exceeds the changes of a membership, or of the topology, that a lost majority can
// have committed without a survivor. A recovery raises their versions by at least that.
const RecoveryGap = nodev1.RecoveryGap

// IsSuperseded reports whether topologyVersion comes from a recovery that was to replace the
// metadata group whose plan has planVersion. That plan may have advanced since.
func IsSuperseded(planVersion, topologyVersion uint64) bool {
	return topologyVersion > planVersion+RecoveryGap/2
}

// CheckErasure returns an error if status, which may be nil, comes from a damaged store that a recovery has fenced. That
// store may hold the last copy of a write, so only an operator erases it. It may have lost its ID, and not know of the fence.
func CheckErasure(topology *nodev1.Topology, descriptor *nodev1.NodeDescriptor, status *nodev1.NodeStatus) error {
	if status.GetState() != nodev1.NodeStatus_STATE_DAMAGED || !nodev1.IsLostStoreProblem(status.Problem) &&
		!slices.Contains(topology.LostStoreIds, status.GetNode().GetStoreId()) && !slices.Contains(topology.LostStoreIds, descriptor.GetStoreId()) {
		return nil
	}
	return errors.New("the store is kept, because a recovery has fenced it and it may have writes that the cluster lacks. " +
		"To rebuild the node, move its data directory aside and start it empty")
}

// ListErasableStores returns the stores of a node whose volumes may be erased with the store that it reports.
func ListErasableStores(topology *nodev1.Topology, descriptor *nodev1.NodeDescriptor) []uint64 {
	return slices.DeleteFunc(append([]uint64{descriptor.StoreId}, descriptor.FormerStoreIds...), func(storeID uint64) bool {
		return slices.Contains(topology.LostStoreIds, storeID)
	})
}

// CheckPlanIsCurrent returns an error if a node has a topology that supersedes the plan. The caller must
// then start no action: that topology fences intact stores, and every store that would replace them.
func (p *Planner) CheckPlanIsCurrent() error {
	for _, descriptor := range p.plan.Topology.Nodes {
		if version := p.nodes[descriptor.Id].topologyVersion; IsSuperseded(p.plan.Topology.Version, version) {
			return fmt.Errorf("node %d has topology version %d from a recovery, but the plan has version %d; repeat the recover command",
				descriptor.Id, version, p.plan.Topology.Version)
		}
	}
	return nil
}

// FindNewerTopology returns the serving node with the highest topology version above the plan's, or nil. Unless that
// version supersedes the plan, it comes from changes of the plan whose loss trust-disks has accepted.
func (p *Planner) FindNewerTopology() (newest *nodev1.NodeDescriptor) {
	version := p.plan.Topology.Version
	for _, descriptor := range p.plan.Topology.Nodes {
		if node := p.nodes[descriptor.Id]; node.status.GetState() == nodev1.NodeStatus_STATE_ACTIVE && node.topologyVersion > version {
			newest, version = descriptor, node.topologyVersion
		}
	}
	return newest
}

// RebasePlan returns a plan that continues from a newer topology, because the nodes adopt no lower version. It keeps the
// format versions and the revoked certificates of plan.
func RebasePlan(plan *adminv1.Plan, newer *nodev1.Topology) *adminv1.Plan {
	rebased := &adminv1.Plan{FormatVersion: plan.FormatVersion, Topology: format.MergeTopologies(plan.Topology, newer).CloneVT()}
	topology := rebased.Topology
	topology.Version++
	for _, revoked := range plan.Topology.RevokedCertificates {
		if !slices.ContainsFunc(topology.RevokedCertificates, revoked.EqualVT) {
			topology.RevokedCertificates = append(topology.RevokedCertificates, revoked)
		}
	}
	Retarget(rebased)
	return rebased
}
