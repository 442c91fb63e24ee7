GOLANGCI_LINT := go run github.com/golangci/golangci-lint/v2/cmd/golangci-lint@v2.15.0
BUF := go run github.com/bufbuild/buf/cmd/buf@v1.75.0
NFPM := go run github.com/goreleaser/nfpm/v2/cmd/nfpm@v2.48.0

# These packages test the single-threaded core in virtual time, where the race detector only costs time.
# The simulator's tests run the same core on many threads, with the race detector.
SINGLE_THREADED_PACKAGES := ./internal/replication ./internal/routing/announce ./internal/gateway ./internal/lab/suite/... ./internal/lab/figures
# These packages run gateways against the wall clock. A gateway that gets no CPU time misses probes and elections, so the
# packages of a group run one at a time. The forwarder's and the commands' tests create network namespaces, which all share one lock of the kernel.
LOOPBACK_PACKAGES := ./internal/server/apiserver ./internal/cli ./internal/daemon ./cmd/pathmesh/upgrade ./audit
FORWARDER_PACKAGES := ./internal/dataplane/forwarder/e2e
REAL_TIME_PACKAGES := $(LOOPBACK_PACKAGES) $(FORWARDER_PACKAGES) ./cmd/pathmesh ./cmd/pathmesh-lab
UNIT_PACKAGES = $(filter-out $(shell go list -e $(SINGLE_THREADED_PACKAGES) $(REAL_TIME_PACKAGES)),$(shell go list -e ./...))
GO_TEST := go test -timeout 90m

.NOTPARALLEL:
.PHONY: build demo test test-full test-unit test-simulation test-real-time test-loopback test-forwarder test-gateway-command test-lab-command
.PHONY: suite-check suite-baseline scale-check figures figures-run figures-render lint package generate clean

build:
	CGO_ENABLED=0 go build -trimpath -o bin/ ./cmd/pathmesh ./cmd/pathmesh-lab

demo: build
	bin/pathmesh-lab demo

# Without the slow tests and the race detector, so that it takes under 10 minutes on two cores.
test:
	@$(GO_TEST) -short $(UNIT_PACKAGES) $(SINGLE_THREADED_PACKAGES)
	$(GO_TEST) -short -p 1 -count 1 $(REAL_TIME_PACKAGES)

test-full: test-unit test-simulation test-real-time

test-unit:
	@$(GO_TEST) -race $(UNIT_PACKAGES)

test-simulation:
	$(GO_TEST) $(SINGLE_THREADED_PACKAGES) ./internal/lab/simulator

test-real-time: test-loopback test-forwarder test-gateway-command test-lab-command

# The test cache does not see the sources of the programs that these tests build, hence -count 1.
REAL_TIME_TEST := $(GO_TEST) -race -p 1 -count 1

test-loopback:
	$(REAL_TIME_TEST) $(LOOPBACK_PACKAGES)

test-forwarder:
	$(REAL_TIME_TEST) $(FORWARDER_PACKAGES)

test-gateway-command:
	$(REAL_TIME_TEST) ./cmd/pathmesh

test-lab-command:
	$(REAL_TIME_TEST) ./cmd/pathmesh-lab

# The short form of the suite; see docs/lab/suite.md.
SHORT_SUITE := bin/pathmesh-lab suite --gateways 40 --seeds 3
SHORT_SUITE_BASELINE := internal/lab/suite/testdata/short.json
LOADED_SUITE_BASELINE := internal/lab/suite/testdata/short-loaded.json

# Each run is compared with a baseline of the same hub load.
suite-check: build
	$(SHORT_SUITE) --compare $(LOADED_SUITE_BASELINE) --max-ratio 1.25
	$(SHORT_SUITE) --hub-load 0 --compare $(SHORT_SUITE_BASELINE) --max-ratio 1.25

suite-baseline: build
	$(SHORT_SUITE) --output $(LOADED_SUITE_BASELINE)
	$(SHORT_SUITE) --hub-load 0 --output $(SHORT_SUITE_BASELINE)

# Hubs are busy only at full size. Each simulation of 3,000 gateways takes about 10 GB and up to 2 core-hours, and fails on a violation.
SCALE_SCENARIOS ?= main-job futile-search two-datacenters datacenter-restart noisy-lines carrier-outage replica-power-loss

scale-check: $(addprefix scale-check-,$(SCALE_SCENARIOS))

scale-check-%: build
	bin/pathmesh-lab run $* --simulate $(SCALE_FLAGS)

# The tables of README.md and docs/performance.md; see docs/lab/figures.md.
FIGURES_DIRECTORY ?= out/figures

figures: figures-run figures-render

figures-run: build
	bin/pathmesh-lab figures run $(FIGURES_DIRECTORY) $(FIGURES_FLAGS)

figures-render: build
	bin/pathmesh-lab figures render $(FIGURES_DIRECTORY) README.md docs/performance.md

lint:
	go vet ./...
	$(GOLANGCI_LINT) run

package:
	NFPM="$(NFPM)" packaging/build.sh

generate:
	GOBIN=$(CURDIR)/bin go install google.golang.org/protobuf/cmd/protoc-gen-go connectrpc.com/connect/cmd/protoc-gen-connect-go
	PATH="$(CURDIR)/bin:$$PATH" $(BUF) generate

clean:
	rm -rf bin dist out
