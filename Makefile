export PATH := $(CURDIR)/.tools/bin:$(PATH)
INSTALL := GOBIN=$(CURDIR)/.tools/bin go install

# These packages run whole clusters against time bounds, so each needs its cores to itself.
QUIET_PACKAGES := ./internal/replica ./test ./test/audit ./test/chart ./internal/testing/bench/...
PARALLEL_PACKAGES = $(filter-out $(shell go list $(QUIET_PACKAGES)),$(shell go list ./...))
# These run on one goroutine, so the race detector has nothing to find in them.
SEQUENTIAL_PACKAGES := %/testing/sim %/voter/consensus %/voter/wal %/store/index %/datagram/session
SEQUENTIAL_TESTS := TestSnapshotPlusTailEqualsReplayAtEveryCut|TestStoreMatchesModel
RACE_PACKAGES = $(filter-out $(SEQUENTIAL_PACKAGES),$(PARALLEL_PACKAGES))
# These saturate their cores, and so run one at a time.
OVERLOAD_TESTS := WithinAMemoryCap|TestIdleConnectionsLeaveAVoterItsDescriptors
GENERATED_FILES = $(shell find api internal -name '*.pb*.go')

.NOTPARALLEL:
.PHONY: build build-race build-tests test test-models test-parallel test-quiet test-processes test-race lint generate check-generated

build:
	go build -o bin/ ./cmd/...

# The numbers are the cores that each group needs to run beside the others.
test:
	@scripts/run-side-by-side test-models:2 test-parallel:8 test-processes:16 test-quiet:6

# These have no time bounds, and would take every core from the tests that do.
test-models:
	@go test -timeout 30m $(filter $(SEQUENTIAL_PACKAGES),$(PARALLEL_PACKAGES))

test-parallel:
	@go test -timeout 30m -p 4 -parallel 4 $(RACE_PACKAGES)

test-quiet:
	go test -p 1 $(filter-out ./test,$(QUIET_PACKAGES))
	go test -timeout 60m ./test -run '$(OVERLOAD_TESTS)'

test-processes:
	go test -timeout 60m ./test -skip '$(OVERLOAD_TESTS)'

# With many clusters in one process under the race detector, nodes miss the protocol's timeouts.
test-race: build-race
	@go test -race -timeout 30m -p 8 -parallel 4 -skip '$(SEQUENTIAL_TESTS)' $(filter-out %/client,$(RACE_PACKAGES))
	go test -race -p 1 -parallel 4 ./client ./internal/replica
	GORACE=halt_on_error=1 go test ./test -run 'TestRollingRestart' -executable $(CURDIR)/.tools/bin/tidemark-race

build-race:
	go build -race -o .tools/bin/tidemark-race ./cmd/tidemark

# This fills the build cache, and runs no test.
build-tests: build-race
	go list -test -export ./... >/dev/null
	@go list -race -test -export $(RACE_PACKAGES) ./internal/replica >/dev/null

lint:
	$(INSTALL) github.com/golangci/golangci-lint/v2/cmd/golangci-lint@v2.13.2
	for module in $$(git ls-files '*go.mod'); do (cd "$$(dirname "$$module")" && golangci-lint run ./... && go vet ./...) || exit; done

generate:
	$(INSTALL) github.com/bufbuild/buf/cmd/buf@v1.75.0
	$(INSTALL) google.golang.org/protobuf/cmd/protoc-gen-go@v1.36.12
	$(INSTALL) google.golang.org/grpc/cmd/protoc-gen-go-grpc@v1.6.2
	$(INSTALL) github.com/planetscale/vtprotobuf/cmd/protoc-gen-go-vtproto@v0.6.0
	$(INSTALL) github.com/grpc-ecosystem/grpc-gateway/v2/protoc-gen-grpc-gateway@v2.35.0
	buf generate
	go generate ./...

check-generated: generate
	git diff --exit-code --stat -- $(GENERATED_FILES)
	@git ls-files --error-unmatch $(GENERATED_FILES) >/dev/null
