# The front door; CMake does the building. Each target first installs the Debian packages that it lacks.
BUILD ?= build
JOBS ?= $(shell nproc)
CMAKE_OPTIONS ?=
FRESH_SEEDS ?= 200

.PHONY: all everything configure demo test lint package release clean
.NOTPARALLEL:

all: configure
	cmake --build $(BUILD) --parallel $(JOBS) --target programs

# The tests, examples and benchmarks too.
everything: configure
	cmake --build $(BUILD) --parallel $(JOBS)

configure:
	@scripts/install-packages build
	@cmake -S . -B $(BUILD) -G Ninja --log-level=WARNING $(CMAKE_OPTIONS)

demo: all
	@scripts/install-packages demo
	@PATH="$(abspath $(BUILD)):$$PATH" examples/demo/run "$(abspath $(BUILD))/demo"

test: everything
	@scripts/install-packages demo test package
	@scripts/unpack-promtool $(BUILD)
	scripts/run-tests $(BUILD) --parallel $(JOBS)

lint: everything
	@scripts/install-packages lint
	JOBS=$(JOBS) scripts/lint $(BUILD)

package: configure
	@scripts/install-packages package
	cmake --build $(BUILD) --parallel $(JOBS) --target installable
	packaging/pack $(BUILD) dist

# The packages of a release are made only once the checks that take too long for every change have passed.
release: lint
	WICK_SLOW=1 $(MAKE) test
	first=$$(date +%s); tests/cluster/sweep $(BUILD)/cluster_test $$first $$((first + $(FRESH_SEEDS) - 1)) $(JOBS)
	for shape in "--servers 3" "--servers 5 --disks 2"; do \
	  PATH="$(abspath $(BUILD)):$$PATH" PYTHONPATH="$(abspath $(BUILD))/python" \
	    python3 tests/promises/check.py "$$(mktemp -d)" --long $$shape || exit; \
	done
	$(MAKE) package

clean:
	rm -rf $(BUILD) $(BUILD)-asan build-wheel dist
