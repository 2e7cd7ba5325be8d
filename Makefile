VERSION   ?= $(shell git describe --tags --always --dirty 2>/dev/null || echo unknown)
PLATFORMS ?= linux/amd64 linux/arm64 darwin/arm64
DIR       ?= .tombola

BUILD := CGO_ENABLED=0 go build -trimpath -ldflags '-X main.version=$(VERSION)'
BUF   := go tool -modfile=tools/buf/go.mod buf
LINT  := go tool -modfile=tools/lint/go.mod golangci-lint

CORES := $(shell nproc 2>/dev/null || sysctl -n hw.ncpu)

# The tests of these packages are long, and no real clock can fail them. So they take only the CPU that other tests leave.
PATIENT := $(addprefix ./internal/,ledger/money raft/storage gateway/admission ledger/playlist lab/audit lab/report lab/scenario)
# So do these, which are simulated on one goroutine, where the race detector would only slow them.
SIMULATED := ./internal/ingest/segmenter ./internal/raft/sim ./internal/gateway/scheduler
# These run many goroutines on a simulated clock. On several threads, two of its timers can fire at once and crash Go's race detector. It finds races on one too.
ONE_THREAD := $(addprefix ./internal/,ledger/playlink raft gateway/segmentstore gateway/webhook lab/audience)
# This test of ./internal/ingest can crash it in the same way, and would take too long on one thread. So it runs without.
STORIES := TestOnlyTheUploaderOnAirIsListedAndLosesNothing
# The longest of the rest start first.
LONGEST := ./internal/worker/engine ./internal/worker ./internal/ledger ./internal/ingest
OTHERS = $(filter-out $(PATIENT) $(SIMULATED) $(ONE_THREAD) $(LONGEST) ./e2e%,$(patsubst $(shell go list -m)/%,./%,$(shell go list ./...)))
IDLE := nice -n 19

.PHONY: run build libraries quick test needs lint unit race-build unit-timed unit-patient unit-simulated unit-one-thread e2e generate journal dist clean

# Starts a whole network on this machine, with a demo channel on air.
run: build
	exec bin/tombola dev --dir $(DIR)

# It needs only Go: where npm is missing or fails, the player does without its own libraries.
build:
	@if command -v npm >/dev/null; then $(MAKE) --no-print-directory libraries || true; fi
	$(BUILD) -o bin/ ./cmd/...

# The player's libraries go into the program. Built without them, its page loads them from a CDN.
libraries: web/node_modules/.package-lock.json
	cd web && npm run --silent libraries

web/node_modules/.package-lock.json: web/package-lock.json
	cd web && npm ci --no-audit --no-fund

# For every commit: no linters, no race detector and no e2e.
quick: libraries
	go vet ./...
	go test $$(go list ./... | grep -v /e2e)

test: needs
	@$(MAKE) --no-print-directory libraries
	@$(MAKE) --no-print-directory -j5 lint unit
	@$(MAKE) --no-print-directory e2e

needs:
	tools/install-test-needs

lint:
	$(IDLE) go vet ./...
	$(IDLE) $(LINT) run --allow-parallel-runners
	$(IDLE) $(BUF) lint
	cd web && $(IDLE) npm run --silent lint

unit: unit-timed unit-patient unit-simulated unit-one-thread

# Compiling comes first, since it would crowd tests that run real nodes.
race-build:
	go build -race ./...

unit-timed: race-build
	go test -race -timeout 30m -p $$(($(CORES) / 4 + 1)) -skip $(STORIES) $(LONGEST) $(OTHERS)

unit-patient: race-build
	$(IDLE) go test -race -timeout 60m $(PATIENT)

unit-one-thread: race-build
	go test -race -cpu 1 -timeout 60m $(ONE_THREAD)

unit-simulated:
	$(IDLE) go test -timeout 60m $(SIMULATED)
	$(IDLE) go test -timeout 60m -run $(STORIES) ./internal/ingest

# These run real processes against real deadlines, so nothing else runs beside them.
# A large machine runs the lab's long scenarios, which need few cores, beside the short ones.
e2e:
	go test -timeout 90m ./e2e
	go test -timeout 60m -p $$(($(CORES) < 24 ? 1 : 2)) ./e2e/*/

generate:
	$(BUF) generate

journal:
	go run ./tools/journalindex

# An archive has no source, so a link into that becomes a path in words.
UNLINK := 's,\[([^]]*)\]\((\.\./)*((CONTRIBUTING|(api|cmd|e2e|internal|journal|proof|scenarios|tools|web)/)[^)]*)\),\1 (`\3` in the source),g'

dist: libraries
	rm -rf dist
	set -e; for platform in $(PLATFORMS); do \
		name=tombola-$(VERSION)-$${platform%/*}-$${platform#*/}; \
		GOOS=$${platform%/*} GOARCH=$${platform#*/} $(BUILD) -o dist/$$name/tombola ./cmd/tombola; \
		cp -R $(wildcard README.md CHANGELOG.md LICENSE*) tombola.yaml deploy docs dist/$$name; \
		for page in README.md CHANGELOG.md $$(find docs -name '*.md'); do sed -E $(UNLINK) $$page > dist/$$name/$$page; done; \
		tar -C dist -czf dist/$$name.tar.gz $$name; \
		rm -r dist/$$name; \
	done
	cd dist && shasum -a 256 *.tar.gz > SHA256SUMS

clean:
	rm -rf bin dist
