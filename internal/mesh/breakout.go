package mesh

import "math"

// InternetSite stands in a Path for the far end of a flow that breaks out. No site has this ID.
const InternetSite SiteID = math.MaxUint32

// NewBreakoutPath returns the path of the flows that break out by uplink.
func NewBreakoutPath(uplink UplinkIndex) Path { return Path{Site: InternetSite, Local: uplink} }
