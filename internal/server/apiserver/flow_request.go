package apiserver

import (
	"errors"
	"fmt"
	"net/netip"
	"strings"
	"time"

	"connectrpc.com/connect"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
	"pathmesh.example/pathmesh/internal/routing/rib"
	"pathmesh.example/pathmesh/internal/units"
)

const (
	defaultLeaseSeconds = 300
	maxLeaseSeconds     = 24 * 60 * 60
)

func newInvalidArgumentf(format string, arguments ...any) error {
	return connect.NewError(connect.CodeInvalidArgument, fmt.Errorf(format, arguments...))
}

func newUnknownNameError(active *config.Config, kind, name string) error {
	return connect.NewError(connect.CodeNotFound, fmt.Errorf("configuration version %d has no %s named %.128q", active.Version, kind, name))
}

// convertTableError gives an error of the flow table its status code. It returns other values unchanged.
func convertTableError(err error) error {
	switch {
	case errors.Is(err, flow.ErrNotFound):
		return connect.NewError(connect.CodeNotFound, err)
	case errors.Is(err, flow.ErrTableFull):
		return connect.NewError(connect.CodeResourceExhausted, err)
	case errors.Is(err, flow.ErrInvalidRequest):
		return connect.NewError(connect.CodeInvalidArgument, err)
	}
	return err
}

// parsedTuple is the result of parsing a request's tuple. It is zero if the request has none.
type parsedTuple struct {
	value policy.FiveTuple
	err   error
}

func parseRequestTuple(message *pathmeshv1.OpenFlowRequest) (tuple parsedTuple) {
	if message.GetTuple() != nil {
		tuple.value, tuple.err = parseTuple(message.GetTuple())
	}
	return tuple
}

func findSegmentID(active *config.Config, name string) (mesh.SegmentID, error) {
	if segment, exists := active.SegmentByName(name); exists {
		return segment, nil
	}
	return 0, newUnknownNameError(active, "segment", name)
}

// findSegmentRoutes returns the table of the segment with name, which the local site must have.
func findSegmentRoutes(g *gateway.Gateway, localSite mesh.SiteID, name string) (*rib.Table, error) {
	if name == "" {
		return g.RouteTable(), nil
	}
	segment, err := findSegmentID(g.Config(), name)
	if err == nil && !g.Config().HasSegment(localSite, segment) {
		err = newUnknownNameError(g.Config(), "segment of this site", name)
	}
	return g.Routes().Table(segment), err
}

// resolveOpenRequest resolves the names of message, given the result of parseRequestTuple. It does not set the lease.
func resolveOpenRequest(
	g *gateway.Gateway, origin mesh.SiteID, message *pathmeshv1.OpenFlowRequest, tuple *parsedTuple,
) (request flow.Request, err error) {
	if tuple.err != nil {
		return request, tuple.err
	}
	active, err := findSegmentRoutes(g, origin, message.GetSegment())
	if err != nil {
		return request, err
	}
	request.Segment, request.Rate, request.Tuple = active.Segment, units.Rate(message.GetRateBps()), tuple.value
	if request.Policy, err = resolvePolicy(active, origin, message, request.Tuple); err != nil {
		return request, err
	}
	request.FollowsRoute = message.GetSite() == "" && message.GetService() == ""
	request.Destination, err = resolveDestination(active, message, request.Tuple.Destination.Addr())
	return request, err
}

// newClassifier resolves a valid message under a later version. A policy that has been deleted since becomes the default one.
func newClassifier(origin mesh.SiteID, request *pathmeshv1.OpenFlowRequest, tuple policy.FiveTuple) flow.Classifier {
	// A pending flow keeps these. With unknown fields, request itself may have a megabyte.
	dscp, policyName, siteName, serviceName := request.GetDscp(), request.GetPolicy(), request.GetSite(), request.GetService()
	return func(active *rib.Table) (mesh.Destination, *policy.Policy) {
		message := &pathmeshv1.OpenFlowRequest{Dscp: dscp, Policy: policyName, Site: siteName, Service: serviceName}
		destination, _ := resolveDestination(active, message, tuple.Destination.Addr())
		flowPolicy, err := resolvePolicy(active, origin, message, tuple)
		if err != nil {
			flowPolicy = active.Policies.Default()
		}
		return destination, flowPolicy
	}
}

// resolvePolicy ignores the name of a policy that does not apply at origin, so that limiting a policy fails no client elsewhere.
func resolvePolicy(
	active *rib.Table, origin mesh.SiteID, message *pathmeshv1.OpenFlowRequest, tuple policy.FiveTuple,
) (*policy.Policy, error) {
	if message.GetDscp() > uint32(policy.MaxDSCP) {
		return nil, newInvalidArgumentf("dscp %d exceeds the maximum of %d", message.GetDscp(), policy.MaxDSCP)
	}
	if message.GetPolicy() != "" {
		named, err := findPolicy(active.Config, message.GetPolicy())
		if err != nil || named.AppliesAt(active.Site(origin).Origin()) {
			return named, err
		}
	}
	if tuple.Source.IsValid() {
		return active.Classify(origin, tuple, policy.DSCP(message.GetDscp())), nil
	}
	return active.Policies.Default(), nil
}

func findPolicy(active *config.Config, name string) (*policy.Policy, error) {
	if found := active.Policies.ByName(name); found != nil {
		return found, nil
	}
	return nil, newUnknownNameError(active, "policy", name)
}

func findSiteID(active *config.Config, name string) (mesh.SiteID, error) {
	if site := active.SiteByName(name); site != nil {
		return site.ID, nil
	}
	return 0, newUnknownNameError(active, "site", name)
}

func resolveDestination(active *rib.Table, message *pathmeshv1.OpenFlowRequest, address netip.Addr) (mesh.Destination, error) {
	switch {
	case message.GetSite() != "" && message.GetService() != "":
		return mesh.Destination{}, newInvalidArgumentf("both site and service are set, expected at most one")
	case message.GetSite() != "":
		site, err := findSiteID(active.Config, message.GetSite())
		if err == nil && active.Segment != mesh.DefaultSegment && !active.Site(site).ListsSegment(active.Segment) {
			return mesh.Destination{}, newSegmentError(active, "site", message.GetSite())
		}
		return active.GetSiteDestination(site), err
	case message.GetService() != "":
		return resolveService(active, message.GetService(), address)
	case !address.IsValid():
		return mesh.Destination{}, newInvalidArgumentf("the flow has no destination, expected a site, a service or a tuple")
	}
	if destination, ok := active.LookupDestination(address); ok {
		return destination, nil
	}
	return mesh.Destination{},
		connect.NewError(connect.CodeNotFound, fmt.Errorf("no prefix of configuration version %d contains %v", active.Version, address))
}

// resolveService requires the tuple of a flow to a shared service to name that service, because the policies that allow it judge the tuple.
func resolveService(active *rib.Table, name string, address netip.Addr) (mesh.Destination, error) {
	service := active.ServiceByName(name)
	if service == nil {
		return mesh.Destination{}, newUnknownNameError(active.Config, "service", name)
	}
	destination := mesh.Destination{Service: service.ID}
	if service.Segment == active.Segment {
		return destination, nil
	}
	if !service.IsSharedWith(active.Segment) {
		return mesh.Destination{}, newSegmentError(active, "service", name)
	}
	if routed, _ := active.LookupDestination(address); routed != destination {
		return mesh.Destination{}, newInvalidArgumentf("service %q is in another segment, so the flow needs a tuple with its address", service.Name)
	}
	return destination, nil
}

func newSegmentError(active *rib.Table, kind, name string) error {
	return connect.NewError(connect.CodeNotFound,
		fmt.Errorf("%s %.128q is not in segment %q in configuration version %d", kind, name, active.SegmentName(active.Segment), active.Version))
}

func parseTuple(message *pathmeshv1.FiveTuple) (tuple policy.FiveTuple, err error) {
	if err = tuple.Protocol.UnmarshalText([]byte(strings.TrimSpace(message.GetProtocol()))); err != nil {
		return tuple, newInvalidArgumentf("tuple.protocol: %w", err)
	}
	if tuple.Source, err = parseTupleEndpoint("tuple.source", message.GetSource()); err != nil {
		return tuple, err
	}
	if tuple.Destination, err = parseTupleEndpoint("tuple.destination", message.GetDestination()); err != nil {
		return tuple, err
	}
	if tuple.Source.Addr().Is4() != tuple.Destination.Addr().Is4() {
		return tuple, newInvalidArgumentf("tuple.source %v and tuple.destination %v have different IP versions", tuple.Source, tuple.Destination)
	}
	return tuple, nil
}

func parseTupleEndpoint(field, text string) (netip.AddrPort, error) {
	text = strings.TrimSpace(text)
	endpoint, err := netip.ParseAddrPort(text)
	address := endpoint.Addr()
	if err != nil {
		address, err = netip.ParseAddr(text)
	}
	if err != nil || address.Zone() != "" {
		return endpoint,
			newInvalidArgumentf("%s is %.128q, expected an IP address and an optional port, such as 10.1.0.5:443 or [fd00::5]:443", field, text)
	}
	return netip.AddrPortFrom(address.Unmap(), endpoint.Port()), nil
}

// resolveLease returns the lease of a request. client is 0 for a unary call.
func resolveLease(client flow.ClientID, seconds uint32) (flow.Lease, error) {
	if seconds > maxLeaseSeconds {
		return flow.Lease{}, newInvalidArgumentf("lease_seconds %d exceeds the maximum of %d", seconds, maxLeaseSeconds)
	}
	if seconds == 0 && client == 0 {
		seconds = defaultLeaseSeconds
	}
	return flow.Lease{Client: client, Duration: time.Duration(seconds) * time.Second}, nil
}
