export CGO_ENABLED := 0

TOOL_DIRECTORY ?= $(or $(XDG_CACHE_HOME),$(HOME)/.cache)/nuvola-tools
export PATH := $(TOOL_DIRECTORY):$(PATH)

GOLANGCI_LINT ?= golangci-lint
PLATFORMS ?= linux/amd64 linux/arm64 darwin/amd64 darwin/arm64 windows/amd64 windows/arm64

# The scenario tests assert latencies on the wall clock, so they run alone.
SCENARIO_PACKAGE := cmd/nuvola-lab

.PHONY: build bin/nuvola demo test test-go test-packages test-scenarios test-js install-js install-tools
.PHONY: race race-threaded race-virtual-time race-long race-scenarios regression lint release clean

build:
	go build -o bin/ ./cmd/...

bin/nuvola:
	go build -o bin/ ./cmd/nuvola

demo: bin/nuvola
	@scripts/demo.sh bin/nuvola

test:
	@scripts/report-skipped.sh $(MAKE) test-go test-js

# gotestsum runs "go test", and also prints the reason of each skipped test.
GO_TEST = "$(TOOL_DIRECTORY)/gotestsum" --format pkgname --format-hide-empty-pkg --no-color --
test-go:
	$(MAKE) test-packages test-scenarios

test-packages: install-tools install-js
	$(GO_TEST) -timeout 40m $$(go list -e ./... | grep -v $(SCENARIO_PACKAGE))
	$(GO_TEST) -tags purego ./ledger/...

test-scenarios: install-tools install-js
	$(GO_TEST) ./$(SCENARIO_PACKAGE)

test-js: install-js
	cd sdk/js && npm test

install-tools:
	scripts/install-test-tools.sh "$(TOOL_DIRECTORY)"

install-js:
	cd sdk/js && npm ci

# The race detector needs cgo. The tests in test/ only run other processes, in
# which it would detect nothing. In Go 1.26 the timers of a synctest bubble share
# one detector context, which crashes if two threads use it (golang/go#78156), so
# those packages run on one thread. That exercises fewer interleavings, so the
# store's concurrency test runs again on several.
LIST_TEST_IMPORTS = go list -e -f '{{.ImportPath}} {{.Imports}} {{.TestImports}} {{.XTestImports}}' ./... | grep -v -E '^[^ ]*(/nuvola/test[/ ]|$(SCENARIO_PACKAGE))'
SYNCTEST_IMPORTS = testing/synctest|internal/testutil/testmesh
race: race-threaded race-virtual-time race-long race-scenarios

race-threaded: install-tools
	CGO_ENABLED=1 go test -race -timeout 20m $$($(LIST_TEST_IMPORTS) | grep -v -E '$(SYNCTEST_IMPORTS)' | cut -d ' ' -f 1)
	CGO_ENABLED=1 go test -race -run TestCapHoldsDuringConcurrentChurn ./internal/storage/store

race-virtual-time: install-tools
	CGO_ENABLED=1 go test -race -timeout 20m -cpu 1 $$($(LIST_TEST_IMPORTS) | grep -E '$(SYNCTEST_IMPORTS)' | cut -d ' ' -f 1 | grep -v $(LONG_PACKAGES:%=-e '/nuvola/%$$'))

# On one thread, each of these packages would take over 5 minutes, so each test gets a process.
LONG_PACKAGES = client internal/fetch internal/node internal/node/handoff internal/node/repair internal/node/serving internal/publish/bridge
race-long: install-tools
	CGO_ENABLED=1 go test -race -timeout 0 -cpu 1 -exec "'$(CURDIR)/scripts/run-each-test.sh'" $(LONG_PACKAGES:%=./%)

race-scenarios: install-tools install-js
	CGO_ENABLED=1 go test -race ./$(SCENARIO_PACKAGE)

regression: build
	@scripts/regression.sh bin/nuvola-lab bin/regression

lint: install-js
	go vet ./...
	$(GOLANGCI_LINT) run ./...
	cd sdk/js && npm run lint

release:
	scripts/release.sh dist $(PLATFORMS)

clean:
	rm -rf bin dist
