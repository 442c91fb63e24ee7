package cli

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/timestamppb"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/internal/units"
)

func newHistoryCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:   "history [ADDRESS]",
		Short: "Show what flows, uplinks and paths experienced in the last 7 days",
		Long: `Show what flows, uplinks and paths experienced in the last 7 days.

ADDRESS selects and explains the flows with that source or destination. It is an IP address,
with or without a port, or a prefix. Times are those of this machine's time zone, and a time
of day means its most recent occurrence. Without --at, the period ends now.`,
		Example: `  pathmesh history --at 03:12 10.1.0.5
  pathmesh history --at "2027-01-08 03:12" --window 1h --policy voice
  pathmesh history --site east-1`,
		GroupID:           groupInspect,
		Args:              requireArguments(0, 1),
		ValidArgsFunction: cobra.NoFileCompletions,
	}
	request, flags := &pathmeshv1.GetHistoryRequest{}, command.Flags()
	atText := flags.String("at", "",
		"the middle of the period: a `time` such as 03:12, \"yesterday 15:00\", \"2027-01-08 03:12\" or \"2h ago\"")
	windowText := flags.String("window", "10m", "the `duration` of the period, at most 24h")
	flags.StringVar(&request.Site, "site", "", "show only the remote site with this `name`")
	flags.StringVar(&request.Policy, "policy", "", "show only flows of the policy with this `name`")
	flags.Uint32Var(&request.Limit, "limit", 20, "maximum `number` of rows in each table, up to 1000")
	registerNameCompletions(options, command)
	command.RunE = func(*cobra.Command, []string) error {
		request.Address = flags.Arg(0)
		if err := setHistoryPeriod(request, *atText, *windowText, time.Now()); err != nil {
			return err
		}
		response, err := options.newClient().Status.GetHistory(command.Context(), request)
		if err != nil {
			return err
		}
		return options.printResult(command, response,
			func(output *textOutput) { writeQualityHistory(output, request.Address, response) })
	}
	return command
}

func setHistoryPeriod(request *pathmeshv1.GetHistoryRequest, atText, windowText string, now time.Time) error {
	window, err := units.ParseDuration(windowText)
	if err != nil {
		return fmt.Errorf("--window: %w", err)
	}
	end := now
	if atText != "" {
		at, err := parsePastTime(atText, now)
		if err != nil {
			return fmt.Errorf("--at: %w", err)
		}
		end = at.Add(window.Duration() / 2)
	}
	request.StartTime, request.EndTime = timestamppb.New(end.Add(-window.Duration())), timestamppb.New(end)
	return nil
}

var timeOfDayLayouts = []string{"15:04", "15:04:05", "3:04PM", "3:04 PM", "3:04:05PM", "3:04:05 PM", "3PM", "3 PM"}

// parsePastTime parses a time in the zone of now, unless text has an offset.
func parsePastTime(text string, now time.Time) (time.Time, error) {
	normalized := strings.ToUpper(strings.Join(strings.Fields(text), " "))
	if durationText, isRelative := strings.CutSuffix(normalized, " AGO"); isRelative {
		age, err := units.ParseDuration(strings.ToLower(durationText))
		return now.Add(-age.Duration()), err
	}
	parsed, isParsed := parseTimeOfDay(normalized, now)
	if !isParsed {
		parsed, isParsed = parseDateAndTime(normalized, now.Location())
	}
	if !isParsed {
		return parsed, fmt.Errorf(`invalid time %.64q, expected a form such as 03:12, "yesterday 15:00", "2027-01-08 03:12" or "2h ago"`, text)
	}
	if parsed.After(now) {
		return parsed, errors.New(parsed.Format(historyTimeLayout+" MST") + " is in the future")
	}
	return parsed, nil
}

// parseTimeOfDay returns the most recent occurrence of a time of day, or that of the day that text names.
func parseTimeOfDay(text string, now time.Time) (time.Time, bool) {
	text, isToday := strings.CutPrefix(text, "TODAY ")
	text, isYesterday := strings.CutPrefix(text, "YESTERDAY ")
	for _, layout := range timeOfDayLayouts {
		parsed, err := time.Parse(layout, text)
		if err != nil {
			continue
		}
		getOccurrence := func(dayOffset int) time.Time {
			year, month, day := now.Date()
			return time.Date(year, month, day+dayOffset, parsed.Hour(), parsed.Minute(), parsed.Second(), 0, now.Location())
		}
		if isYesterday || !isToday && getOccurrence(0).After(now) {
			return getOccurrence(-1), true
		}
		return getOccurrence(0), true
	}
	return time.Time{}, false
}

func parseDateAndTime(text string, location *time.Location) (time.Time, bool) {
	for _, separator := range []string{" ", "T"} {
		for _, timeLayout := range timeOfDayLayouts {
			for _, zoneLayout := range []string{"", "Z07:00", " Z07:00"} {
				if parsed, err := time.ParseInLocation(time.DateOnly+separator+timeLayout+zoneLayout, text, location); err == nil {
					return parsed, true
				}
			}
		}
	}
	return time.Time{}, false
}
