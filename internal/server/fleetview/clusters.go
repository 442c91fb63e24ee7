package fleetview

import pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"

func (e *encoder) encodeClusters(unhealthySites []*pathmeshv1.UnhealthySite) (clusters []*pathmeshv1.Cluster) {
	unhealthyByName := map[string]*pathmeshv1.UnhealthySite{}
	for _, site := range unhealthySites {
		unhealthyByName[site.Site] = site
	}
	for first := range e.active.Sites() {
		if first.ClusterID() != first.ID {
			continue
		}
		cluster := &pathmeshv1.Cluster{Site: first.Name}
		for _, id := range e.active.ListGateways(first.ID) {
			site := e.active.Site(id)
			member := &pathmeshv1.ClusterMember{Gateway: site.Name, State: "degraded"}
			switch unhealthy := unhealthyByName[site.Name]; {
			case site.IsPlanned():
				member.State = "planned"
			case !e.summary.HasAnswered(id):
				member.State = "unanswered"
			case unhealthy == nil:
				member.State = "healthy"
			case len(unhealthy.NotReadyCauses) > 0:
				member.State = "not_ready"
			}
			cluster.Members = append(cluster.Members, member)
		}
		clusters = append(clusters, cluster)
	}
	return clusters
}
