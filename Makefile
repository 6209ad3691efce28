# The front door; CMake does the building. Each target first installs the Debian packages that it lacks.
BUILD ?= build
JOBS ?= $(shell nproc)
CMAKE_OPTIONS ?=

.PHONY: all configure demo test lint package release clean
.NOTPARALLEL:

all: configure
	cmake --build $(BUILD) --parallel $(JOBS) --target programs

configure:
	@scripts/install-packages build
	@cmake -S . -B $(BUILD) -G Ninja --log-level=WARNING $(CMAKE_OPTIONS)

demo: all
	@scripts/install-packages demo
	@PATH="$(abspath $(BUILD)):$$PATH" examples/demo/run "$(abspath $(BUILD))/demo"

test: configure
	@scripts/install-packages demo test package
	@scripts/unpack-promtool $(BUILD)
	cmake --build $(BUILD) --parallel $(JOBS)
	ctest --test-dir $(BUILD) --parallel $(JOBS) --output-on-failure --no-tests=error

lint: configure
	@scripts/install-packages lint
	cmake --build $(BUILD) --parallel $(JOBS)
	scripts/lint $(BUILD)

package: configure
	@scripts/install-packages package
	cmake --build $(BUILD) --parallel $(JOBS) --target installable
	packaging/pack $(BUILD) dist

# The packages of a release are made only once the checks that take too long for every change have passed.
release: lint
	WICK_SLOW=1 $(MAKE) test
	for shape in "--servers 3" "--servers 5 --disks 2"; do \
	  PATH="$(abspath $(BUILD)):$$PATH" PYTHONPATH="$(abspath $(BUILD))/python" \
	    python3 tests/promises/check.py "$$(mktemp -d)" --long $$shape || exit; \
	done
	$(MAKE) package

clean:
	rm -rf $(BUILD) $(BUILD)-asan build-wheel dist
