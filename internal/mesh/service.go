package mesh

// ServiceState is what a site tells its peers about its ability to serve a service.
type ServiceState uint8

const (
	// ServiceAvailable is the state of a service that the site has not withdrawn from.
	ServiceAvailable ServiceState = iota
	// ServiceStandby is ServiceDraining for a gateway that only lacks its virtual address, so it precedes a drained site.
	ServiceStandby
	// ServiceDraining refuses new flows on an operator's request. Established flows stay.
	ServiceDraining
	// ServiceUnhealthy means that the health check fails. Peers ignore it if no other site is healthy.
	ServiceUnhealthy
	// ServiceUnroutable means that the site has no working route to the service. All flows leave.
	ServiceUnroutable
)

// String returns the name that the API, the CLI and the log use.
func (s ServiceState) String() string {
	return [...]string{"available", "draining", "draining", "unhealthy", "unroutable"}[s]
}
