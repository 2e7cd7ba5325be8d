VERSION   ?= $(shell git describe --tags --always --dirty 2>/dev/null || echo unknown)
PLATFORMS ?= linux/amd64 linux/arm64 darwin/arm64
DIR       ?= .tombola

BUILD := CGO_ENABLED=0 go build -trimpath -ldflags '-X main.version=$(VERSION)'
BUF   := go tool -modfile=tools/buf/go.mod buf
LINT  := go tool -modfile=tools/lint/go.mod golangci-lint

# These packages are simulated on one goroutine, so the race detector would only slow their tests.
SIMULATED := /gateway/scheduler|/raft/sim

.PHONY: run build libraries quick test needs lint unit e2e generate dist clean
.NOTPARALLEL:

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

test: needs libraries lint unit e2e

needs:
	tools/install-test-needs

lint:
	go vet ./...
	$(LINT) run --allow-parallel-runners
	$(BUF) lint
	cd web && npm run --silent lint

# Many tests run real nodes, whose timeouts a crowded machine would set off. So the compiling
# comes first, and then about one package runs for every four cores.
unit:
	go build -race ./...
	go test -race -p $$(($$(nproc 2>/dev/null || sysctl -n hw.ncpu) / 4 + 2)) -timeout 20m $$(go list ./... | grep -vE '/e2e|$(SIMULATED)')
	go test $$(go list ./... | grep -E '$(SIMULATED)')

# These run real processes against real deadlines, so they get the machine to themselves.
e2e:
	go test -timeout 60m -p 1 ./e2e/...

generate:
	$(BUF) generate

# An archive has no source, so a link into that becomes a path in words.
UNLINK := 's,\[([^]]*)\]\((\.\./)?((CONTRIBUTING|(api|cmd|e2e|internal|journal|proof|scenarios|tools|web)/)[^)]*)\),\1 (`\3` in the source),g'

dist: libraries
	rm -rf dist
	set -e; for platform in $(PLATFORMS); do \
		name=tombola-$(VERSION)-$${platform%/*}-$${platform#*/}; \
		GOOS=$${platform%/*} GOARCH=$${platform#*/} $(BUILD) -o dist/$$name/tombola ./cmd/tombola; \
		cp -R $(wildcard README.md CHANGELOG.md LICENSE*) tombola.yaml deploy docs dist/$$name; \
		for page in README.md CHANGELOG.md docs/*.md; do sed -E $(UNLINK) $$page > dist/$$name/$$page; done; \
		tar -C dist -czf dist/$$name.tar.gz $$name; \
		rm -r dist/$$name; \
	done
	cd dist && shasum -a 256 *.tar.gz > SHA256SUMS

clean:
	rm -rf bin dist
