package apiserver

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/semaphore"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/daemon/loop"
	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/query"
	"pathmesh.example/pathmesh/internal/query/preview"
)

// maxPreviewCount limits the previews that run at once for other gateways, each with a configuration of its own.
const maxPreviewCount = 4

// previewMesh asks every site about payload. It returns nil unless request has a signature.
func (s *configService) previewMesh(
	ctx context.Context, current *config.Config, request *pathmeshv1.PlanEditRequest, payload []byte,
) (*pathmeshv1.MeshImpact, error) {
	if len(request.PreviewSignature) == 0 {
		return nil, nil
	}
	signed := preview.Request{Payload: payload, Signature: request.PreviewSignature}
	if err := signed.Operator.UnmarshalText([]byte(request.OperatorPublicKey)); err != nil {
		return nil, fmt.Errorf("preview_signature needs operator_public_key: %w", err)
	}
	if err := signed.Verify(current); err != nil {
		return nil, fmt.Errorf("preview_signature: %w; if another edit has just changed the plan, repeat the dry run", err)
	}
	result, err := awaitResult(ctx, s.loop, func(now mesh.Time, g *gateway.Gateway, complete func(*query.PreviewResult, error)) {
		g.Queries().CollectPreview(now, signed, func(result *query.PreviewResult) { complete(result, nil) })
	})
	if err != nil {
		return nil, err
	}
	return encodeMeshImpact(current, result), nil
}

func encodeMeshImpact(current *config.Config, result *query.PreviewResult) *pathmeshv1.MeshImpact {
	impact := &pathmeshv1.MeshImpact{AnsweredSiteCount: uint32(result.Answered.Count())}
	for site := range current.InstalledSites() {
		if counts, isAffected := result.Counts[site.ID]; isAffected {
			impact.Sites = append(impact.Sites, &pathmeshv1.SiteImpact{
				Site: site.Name, MovedFlowCount: counts.Moved, CutFlowCount: counts.Cut, DeniedFlowCount: counts.Denied,
			})
		} else if !result.Answered.Contains(site.ID) {
			impact.UnansweredSites = append(impact.UnansweredSites, site.Name)
		}
	}
	slices.SortStableFunc(impact.Sites, func(a, b *pathmeshv1.SiteImpact) int {
		return cmp.Or(cmp.Compare(b.CutFlowCount+b.DeniedFlowCount, a.CutFlowCount+a.DeniedFlowCount),
			cmp.Compare(b.MovedFlowCount, a.MovedFlowCount))
	})
	return impact
}

// ServePreviews counts the local flows for the dry runs that the core has verified. It returns once ctx is done and those have ended.
// A site on whose version the edit is invalid does not answer.
func ServePreviews(ctx context.Context, coreLoop *loop.Loop, localSite mesh.SiteID) error {
	service, slots := &configService{loop: coreLoop, localSite: localSite}, semaphore.NewWeighted(maxPreviewCount)
	coreLoop.Post(func(_ mesh.Time, g *gateway.Gateway) {
		g.Queries().SetPreviewHandler(func(request *preview.Request, reply func(mesh.Time, preview.Counts)) bool {
			if !slots.TryAcquire(1) {
				return false
			}
			active := g.Config()
			go func() {
				defer slots.Release(1)
				next, err := request.Apply(active)
				if err != nil {
					return
				}
				if _, counts, err := service.previewFlows(ctx, next); err == nil {
					coreLoop.Post(func(now mesh.Time, _ *gateway.Gateway) { reply(now, counts) })
				}
			}()
			return true
		})
	})
	<-ctx.Done()
	return slots.Acquire(context.WithoutCancel(ctx), maxPreviewCount)
}
