# Entry points for a checkout. Each target installs the Debian packages that it lacks.

PYTHON ?= /usr/bin/python3
JOBS ?= $(shell scripts/count_jobs.sh 1 1536)
# A process-level test runs several nodes and a load generator.
TEST_JOBS ?= $(shell scripts/count_jobs.sh 4 3072)

# Configures the CMake preset $(1) and builds the targets $(2).
build_targets = cmake --preset $(1) --log-level=WARNING && \
	cmake --build build/$(1) --parallel $(JOBS) --target $(2)

.PHONY: bench build run test test-asan test-tsan lint package releases clean build-packages test-packages
.NOTPARALLEL:

build: build-packages
	$(call build_targets,release,vrlog vrlog-bench)

run: build
	$(PYTHON) scripts/run_demo.py build/release

test: test-packages
	$(call build_targets,release,all)
	ctest --test-dir build/release --parallel $(JOBS) --output-on-failure
	$(PYTHON) -m pytest --numprocesses $(TEST_JOBS)

lint: test-packages
	cmake --preset release --log-level=WARNING
	scripts/lint.sh $(JOBS)

# For example: make bench BENCH_ARGS="--cases latency idle --repeats 1"
bench: build
	@scripts/install_packages.sh scripts/packages-bench.txt
	PYTHONPATH=bench $(PYTHON) -m suite $(BENCH_ARGS)

clean:
	rm -rf build

build-packages:
	@scripts/install_packages.sh scripts/packages-build.txt

test-packages:
	@scripts/install_packages.sh scripts/packages-build.txt scripts/packages-test.txt
