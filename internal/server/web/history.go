package web

import (
	"context"
	"net/url"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
)

// pageRowLimit is the number of rows that a table of the pages shows.
const pageRowLimit = 200

// getHistory serves a period of "seconds" that ends "age" seconds ago, so that the browser's clock does not matter.
// With "gateway" it asks that site. The listener has no authentication, so it omits the hosts' traffic,
// and the flows that neither moved nor left their SLA.
func getHistory(ctx context.Context, source StatusSource, query url.Values) (proto.Message, error) {
	age, err := parseNumber(query, "age", 31)
	if err != nil {
		return nil, err
	}
	seconds, err := parseNumber(query, "seconds", 31)
	if err != nil {
		return nil, err
	}
	endTime := time.Now().Add(-time.Duration(age) * time.Second)
	start, end := timestamppb.New(endTime.Add(-time.Duration(seconds)*time.Second)), timestamppb.New(endTime)
	if gateway := query.Get("gateway"); gateway != "" {
		return source.GetSiteHistory(ctx, &pathmeshv1.GetSiteHistoryRequest{Site: gateway, StartTime: start, EndTime: end})
	}
	history, err := source.GetHistory(ctx, &pathmeshv1.GetHistoryRequest{
		StartTime: start, EndTime: end, Address: query.Get("address"), Site: query.Get("site"), Policy: query.Get("policy"), Limit: pageRowLimit,
	})
	if err != nil {
		return nil, err
	}
	history.Flows = slices.DeleteFunc(history.Flows, func(stay *pathmeshv1.Stay) bool { return stay.OutOfSla == nil && stay.HiddenByCopies == nil })
	history.HostTraffic = nil
	return history, nil
}
