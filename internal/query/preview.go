package query

import (
	"maps"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/query/preview"
)

// A preview reaches the sites as a fleet query does, through collectors.

const (
	// previewPollTimeout also covers a hub's pass over its flows.
	previewPollTimeout = pollTimeout + 2*time.Second
	// maxPreviewOverhead holds a signature, a key, and the set of 30,000 sites.
	maxPreviewOverhead = 4 << 10
)

// PreviewHandler counts the local flows for a verified request. It must not block. Unless it returns false because
// it is busy, it calls reply at most once, serialized with the calls into the Service.
type PreviewHandler func(request *preview.Request, reply func(mesh.Time, preview.Counts)) bool

// PreviewResult is the answers of a set of sites.
type PreviewResult struct {
	Answered mesh.SiteSet `cbor:"1,keyasint"`
	// Counts omits the sites that the edit does not affect.
	Counts map[mesh.SiteID]preview.Counts `cbor:"2,keyasint"`
}

func (r *PreviewResult) addAnswer(site mesh.SiteID, counts preview.Counts) {
	r.Answered.Add(site)
	if counts != (preview.Counts{}) {
		r.Counts[site] = counts
	}
}

func newPreviewResult() *PreviewResult {
	return &PreviewResult{Counts: map[mesh.SiteID]preview.Counts{}}
}

// previewAssignment is the payload of kindCollectPreview and, without Sites, of kindPreview.
type previewAssignment struct {
	Request preview.Request `cbor:"1,keyasint"`
	Sites   mesh.SiteSet    `cbor:"2,keyasint"`
}

// SetPreviewHandler makes the gateway answer previews.
func (s *Service) SetPreviewHandler(handler PreviewHandler) { s.previewHandler = handler }

// CollectPreview calls onResult within 5 s with the counts of all sites that answer, the local one included.
func (s *Service) CollectPreview(now mesh.Time, request preview.Request, onResult func(result *PreviewResult)) {
	active, result := s.gateway.Config(), newPreviewResult()
	s.startSurvey(now, hubTimeout, func(now mesh.Time, surveyed *survey) {
		assignments := assignSites(active, s.site, surveyed.hubs)
		s.startFanOut(now, &fanOut{
			kind: kindCollectPreview, sites: slices.Sorted(maps.Keys(assignments)), deadline: now.Add(previewPollTimeout + time.Second),
			getPayload: func(collector mesh.SiteID) []byte {
				return encodePayload(previewAssignment{request, assignments[collector]})
			},
			onReply: func(_ mesh.Time, collector mesh.SiteID, payload []byte) {
				collected, err := decodePayload[PreviewResult](payload, maxSummarySize)
				for site := range assignments[collector].UpTo(active.MaxSiteID()) {
					if err == nil && collected.Answered.Contains(site) {
						result.addAnswer(site, collected.Counts[site])
					}
				}
			},
			onDone: func(mesh.Time) { onResult(result) },
		})
	})
}

func (s *Service) answerCollectPreview(now mesh.Time, incoming request) *RefusalError {
	assignment, refusal := s.decodePreview(incoming.payload)
	if refusal != nil {
		return refusal
	}
	sites, refusal := s.listPolledSites(now, incoming.sender, assignment.Sites)
	if refusal != nil {
		return refusal
	}
	result, payload := newPreviewResult(), encodePayload(previewAssignment{Request: assignment.Request})
	s.startFanOut(now, &fanOut{
		kind: kindPreview, sites: sites, deadline: now.Add(previewPollTimeout),
		getPayload: func(mesh.SiteID) []byte { return payload },
		onReply: func(_ mesh.Time, site mesh.SiteID, payload []byte) {
			if counts, err := decodePayload[preview.Counts](payload, maxReportSize); err == nil {
				result.addAnswer(site, counts)
			}
		},
		onDone: func(now mesh.Time) { incoming.reply(now, encodePayload(result)) },
	})
	return nil
}

func (s *Service) answerPreview(_ mesh.Time, incoming request) *RefusalError {
	assignment, refusal := s.decodePreview(incoming.payload)
	reply := func(now mesh.Time, counts preview.Counts) { incoming.reply(now, encodePayload(counts)) }
	switch {
	case refusal != nil:
		return refusal
	case s.previewHandler == nil || s.gateway.IsCatchingUp():
		return newRefusal(RefusedInvalid, "this gateway serves no API, or is catching up")
	case !s.previewHandler(&assignment.Request, reply):
		return newRefusal(RefusedOverLimit, "too many previews are running")
	}
	return nil
}

func (s *Service) decodePreview(payload []byte) (previewAssignment, *RefusalError) {
	assignment, err := decodePayload[previewAssignment](payload, preview.MaxPayloadSize+maxPreviewOverhead)
	if err != nil {
		return assignment, newRefusal(RefusedInvalid, "malformed preview: %v", err)
	}
	if err := assignment.Request.Verify(s.gateway.Config()); err != nil {
		return assignment, newRefusal(RefusedUnauthorized, "%v", err)
	}
	return assignment, nil
}
