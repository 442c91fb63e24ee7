GOLANGCI_LINT := go run github.com/golangci/golangci-lint/v2/cmd/golangci-lint@v2.15.0
BUF := go run github.com/bufbuild/buf/cmd/buf@v1.75.0
NFPM := go run github.com/goreleaser/nfpm/v2/cmd/nfpm@v2.48.0

.PHONY: build demo test lint package generate clean

build:
	CGO_ENABLED=0 go build -trimpath -o bin/ ./cmd/pathmesh ./cmd/pathmesh-lab

demo: build
	bin/pathmesh-lab demo

test:
	go test -race -timeout 30m ./...
	go test -timeout 30m ./internal/lab/simulator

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
