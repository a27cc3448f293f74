# Each target first installs what it lacks on Debian 12 or 13, with sudo unless you are root.
# Without apt, it lists what it needs.
#
#   make              build build/layercast
#   make run          rehearse Kestrel Arena into a new directory under out/
#   make test         run the tests that need no crowd in real time, and one small rehearsal
#   make test-faults  run the rest, on 8 cores or more
#   make install      install under PREFIX
#   make deb          write build/layercast_VERSION_ARCH.deb
#   make lint         check the format, style and types of all code

PREFIX ?= /usr/local
JOBS ?= $(shell nproc)

BUILD := cmake --build build --parallel $(JOBS)
# What `make test` runs. .ci/run adds its own checks to that queue.
QUEUE ?= tests/scheduler/queue build

.PHONY: all configure run build-tests test enough-cores test-faults install deb lint clean
.NOTPARALLEL:

all: configure
	$(BUILD) --target layercast layercast_core manual

configure:
	@scripts/install-packages core build
	@test -f build/etcd-package/usr/bin/etcd || scripts/fetch-etcd build/etcd-package
	@test -f build/hls-js/hls.light.min.js || scripts/fetch-hls-js build/hls-js
	@test -f build/build.ninja || cmake -S . -B build -G Ninja

run: all
	@mkdir -p out
	build/layercast run examples/kestrel-arena.toml --fit --out out/kestrel-arena-$$(date +%Y%m%d-%H%M%S)

build-tests: configure
	@scripts/install-packages package test
	$(BUILD)

test: build-tests
	$(QUEUE) test

enough-cores:
	@test $$(nproc) -ge 8 || { echo "The fault tests need 8 cores, and there are $$(nproc)."; false; }

test-faults: enough-cores build-tests
	tests/scheduler/queue build test-faults

install: all
	cmake --install build --prefix $(PREFIX)

deb: all
	@scripts/install-packages package
	cd build && cpack

lint: configure
	@scripts/install-packages test lint
	.ci/lint

clean:
	rm -rf build
