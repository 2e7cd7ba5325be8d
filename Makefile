VERSION   ?= $(shell git describe --tags --always --dirty 2>/dev/null || echo unknown)
PLATFORMS ?= linux/amd64 linux/arm64 darwin/arm64
DIR       ?= .tombola

BUILD := CGO_ENABLED=0 go build -trimpath -ldflags '-X github.com/tombola-live/tombola/internal/version.release=$(VERSION)'
BUF   := go tool -modfile=tools/buf/go.mod buf
LINT  := go tool -modfile=tools/lint/go.mod golangci-lint

# No real clock can fail the tests of the next three groups, so they take only the CPU that the timed tests leave.
PATIENT := $(addprefix ./internal/,ledger/money raft/storage gateway/admission ledger/playlist lab/audit lab/report lab/scenario)
# These are simulated on one goroutine, where the race detector would only slow them. The first has whole networks, which it would slow too much.
SIMULATED := ./internal/lab/simulated ./internal/ingest/segmenter ./internal/raft/sim ./internal/gateway/scheduler ./internal/ledger/witness
# These run many goroutines on a simulated clock. On several threads, two of its timers can fire at once and crash Go's race detector. It finds races on one too.
ONE_THREAD := $(addprefix ./internal/,ledger/playlink ledger/cell/sim recording/sim raft gateway/segmentstore gateway/webhook lab/audience recorder ingest/standby)
# This test of ./internal/ingest can crash it in the same way, and would take too long on one thread. So it runs without.
STORIES := TestOnlyTheUploaderOnAirIsListedAndLosesNothing
TIMED = $(filter-out $(PATIENT) $(SIMULATED) $(ONE_THREAD),$(patsubst $(shell go list -m)/%,./%,$(shell go list ./...)))
# The timed tests keep their files in memory, since a disk that stalls looks like an outage.
TIMED_TMPDIR ?= /dev/shm

MAKEFLAGS += --no-print-directory

.PHONY: run build libraries test test-system needs timed untimed lint unit-patient unit-simulated unit-one-thread generate journal glass dist image clean

# Starts a whole network on this machine, with a demo channel on air.
run: build
	exec bin/tombola dev --dir $(DIR)

# It needs only Go: where npm is missing or fails, the player does without its own libraries.
build:
	@if command -v npm >/dev/null; then $(MAKE) libraries || true; fi
	$(BUILD) -o bin/ ./cmd/...

# The player's libraries go into the program. Built without them, its page loads them from a CDN.
libraries: web/node_modules/.package-lock.json
	cd web && npm run --silent libraries

web/node_modules/.package-lock.json: web/package-lock.json
	cd web && npm ci --no-audit --no-fund

# Unit tests, simulations and a few real processes. It needs only Go, on any machine of two cores.
test:
	go vet ./...
	go test -short -timeout 60m $$(go list ./... | grep -v /e2e/)

# Lint, the race detector, and the tests that need root, other programs or real deadlines.
test-system: needs
	@$(MAKE) libraries
	@$(MAKE) -j --keep-going timed untimed
	@command -v minio >/dev/null || echo "minio is not on PATH, so the store of recordings was tested only as a folder."
	@command -v mediamtx >/dev/null || echo "mediamtx is not on PATH, so restreams were tested only on a simulated clock."

needs:
	tools/install-test-needs

timed:
	@TMPDIR=$(TIMED_TMPDIR) go run ./tools/testrun -skip $(STORIES) $(FLAGS) $(TIMED)

untimed:
	@nice -n 19 chrt --idle 0 $(MAKE) lint unit-patient unit-simulated unit-one-thread

lint:
	go vet ./...
	$(LINT) run --allow-parallel-runners
	$(BUF) lint
	cd web && npm run --silent lint

unit-patient:
	go test -race -timeout 80m $(PATIENT)

unit-one-thread:
	go test -race -cpu 1 -timeout 80m $(ONE_THREAD)

unit-simulated:
	go test -timeout 80m $(SIMULATED)
	go test -timeout 80m -run $(STORIES) ./internal/ingest

# Times video from a camera to a screen. FLAGS='-mediamtx PATH' measures that beside Tombola, and FLAGS=-h lists the rest.
glass: build
	go run ./tools/glass $(FLAGS)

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

# An OCI image for this machine's architecture, with the ffmpeg that the systemd units would use. FFMPEG=PATH names another.
FFMPEG ?= $(firstword $(wildcard /opt/tombola-ffmpeg/bin/ffmpeg) ffmpeg)
image: build
	rm -rf dist/image
	go run ./tools/image -program bin/tombola -ffmpeg $(FFMPEG) -tag $(VERSION) -out dist/image

clean:
	rm -rf bin dist
