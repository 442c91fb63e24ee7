package healthcheck

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"
)

var isValidByURL = map[string]bool{
	"tcp://10.200.0.5:443": true, "TCP://[fd00::5]:443/": true, "http://server/healthz?full=1": true, "https://server:8443": true,
	"": false, "10.200.0.5:443": false, "tcp://10.200.0.5": false, "tcp://server:0": false, "tcp://server:70000": false,
	"tcp://server:443/path": false, "udp://server:53": false, "http:///healthz": false,
}

func TestParseURL(t *testing.T) {
	for text, isValid := range isValidByURL {
		if _, err := ParseURL(text); (err == nil) != isValid {
			t.Errorf("%q: error %v, expected validity %v", text, err, isValid)
		}
	}
}

func FuzzParseURL(f *testing.F) {
	for text := range isValidByURL {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if target, err := ParseURL(text); err == nil && target.Hostname() == "" {
			t.Errorf("%q was accepted without a host", text)
		}
	})
}

func TestStateChangesOnlyAfterConsecutiveResults(t *testing.T) {
	const results, expectedChanges = "+--+---+-++", "      ^   ^"
	var state hysteresis
	for index, result := range results {
		if hasChanged := state.recordResult(result == '+'); hasChanged != (expectedChanges[index] == '^') {
			t.Errorf("after the results %s: changed %v", results[:index+1], hasChanged)
		}
	}
}

func TestAttempt(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		switch request.URL.Path {
		case "/redirect":
			http.Redirect(writer, request, "/missing", http.StatusFound)
		case "/missing":
			http.NotFound(writer, request)
		case "/slow":
			<-request.Context().Done()
		}
	}))
	defer server.Close()
	closedServer := httptest.NewServer(nil)
	closedServer.Close()
	for text, expectedError := range map[string]string{
		server.URL:                                       "",
		server.URL + "/redirect":                         "",
		server.URL + "/missing":                          "HTTP status 404",
		server.URL + "/slow":                             context.DeadlineExceeded.Error(),
		"tcp://" + server.Listener.Addr().String():       "",
		"tcp://" + closedServer.Listener.Addr().String(): "connection refused",
		"http://" + closedServer.Listener.Addr().String() + "/?key=secret": "connection refused",
	} {
		target, err := ParseURL(text)
		if err != nil {
			t.Fatal(err)
		}
		err = Check{URL: target, Interval: time.Second}.runAttempt(t.Context())
		message := fmt.Sprint(err)
		if (err == nil) != (expectedError == "") || !strings.Contains(message, expectedError) || strings.Contains(message, "secret") {
			t.Errorf("%s: error %v, expected %q and no part of the query", text, err, expectedError)
		}
	}
}
