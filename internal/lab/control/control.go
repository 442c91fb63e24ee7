// Package control lets "pathmesh-lab fault" reach the cluster of "pathmesh-lab up".
// It is JSON over HTTP on a Unix socket in the lab's directory, which only its owner can use.
package control

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"pathmesh.example/pathmesh/internal/lab/runner"
)

const (
	socketName     = "lab.sock"
	maxRequestSize = 1 << 20

	addEventPath   = "/v1/add-event"
	listFaultsPath = "/v1/list-faults"
	healFaultsPath = "/v1/heal-faults"
)

// Listen creates the control socket in a lab directory that the caller has locked.
func Listen(directory string) (net.Listener, error) {
	path := filepath.Join(directory, socketName)
	if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) { // left by a killed lab
		return nil, err
	}
	listener, err := net.Listen("unix", path)
	if err != nil {
		return nil, err
	}
	if err := os.Chmod(path, 0o600); err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	return listener, nil
}

// NewServer returns the control server of an interactive cluster.
func NewServer(cluster *runner.Cluster) *http.Server {
	mux := http.NewServeMux()
	addMethod(mux, addEventPath, func(ctx context.Context, text string) (runner.EventResult, error) {
		return cluster.AddEvent(ctx, []byte(text))
	})
	addMethod(mux, listFaultsPath, func(context.Context, struct{}) ([]runner.Fault, error) { return cluster.ListFaults(), nil })
	addMethod(mux, healFaultsPath, func(_ context.Context, ids []int) ([]runner.Fault, error) { return cluster.HealFaults(ids) })
	return &http.Server{Handler: mux, ReadHeaderTimeout: 10 * time.Second}
}

func addMethod[Argument, Result any](mux *http.ServeMux, path string, method func(context.Context, Argument) (Result, error)) {
	mux.HandleFunc("POST "+path, func(writer http.ResponseWriter, request *http.Request) {
		var argument Argument
		var result Result
		err := json.NewDecoder(http.MaxBytesReader(writer, request.Body, maxRequestSize)).Decode(&argument)
		if err == nil {
			result, err = method(request.Context(), argument)
		}
		if err != nil {
			http.Error(writer, err.Error(), http.StatusBadRequest)
			return
		}
		_ = json.NewEncoder(writer).Encode(result) // fails only if the client has disconnected
	})
}

// Client calls the lab that runs in Directory.
type Client struct {
	Directory string
}

// AddEvent calls runner.Cluster.AddEvent.
func (c *Client) AddEvent(ctx context.Context, text string) (runner.EventResult, error) {
	return callMethod[runner.EventResult](ctx, c, addEventPath, text)
}

// ListFaults calls runner.Cluster.ListFaults.
func (c *Client) ListFaults(ctx context.Context) ([]runner.Fault, error) {
	return callMethod[[]runner.Fault](ctx, c, listFaultsPath, struct{}{})
}

// HealFaults calls runner.Cluster.HealFaults.
func (c *Client) HealFaults(ctx context.Context, ids []int) ([]runner.Fault, error) {
	return callMethod[[]runner.Fault](ctx, c, healFaultsPath, ids)
}

func (c *Client) dialSocket(ctx context.Context, _, _ string) (net.Conn, error) {
	connection, err := new(net.Dialer).DialContext(ctx, "unix", filepath.Join(c.Directory, socketName))
	if err != nil {
		return nil, fmt.Errorf(`no lab is running in %s; start one with "pathmesh-lab up", or set --directory: %w`, c.Directory, err)
	}
	return connection, nil
}

func callMethod[Result, Argument any](ctx context.Context, c *Client, path string, argument Argument) (result Result, err error) {
	body, err := json.Marshal(argument)
	if err != nil {
		return result, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://localhost"+path, bytes.NewReader(body))
	if err != nil {
		return result, err
	}
	response, err := (&http.Transport{DialContext: c.dialSocket, DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return result, err
	}
	defer response.Body.Close()
	if body, err = io.ReadAll(response.Body); err != nil {
		return result, err
	}
	if response.StatusCode != http.StatusOK {
		return result, errors.New(string(bytes.TrimSpace(body)))
	}
	err = json.Unmarshal(body, &result)
	return result, err
}
