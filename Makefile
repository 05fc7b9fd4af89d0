# Entry points for a checkout. Each target installs the Debian packages that it lacks.

PYTHON ?= /usr/bin/python3
JOBS ?= $(shell scripts/count_jobs.sh 1 1536)
# A process-level test runs several nodes and a load generator, which mostly wait.
TEST_JOBS ?= $(shell scripts/count_jobs.sh 2 3072)
FUZZ_SECONDS ?= 15
# Few seeds catch the first two, and a scenario catches the third.
MUTATION_SAMPLE ?= append_duplicate_batch boot_reads_page_cache await_sealed_participant
# Fault tests create namespaces and loop devices, and none may be skipped.
AS_ROOT = $(if $(filter 0,$(shell id -u)),,sudo --preserve-env)

# Relative paths let ccache share objects between the checkout and the trees of `make releases`.
export CCACHE_BASEDIR ?= $(CURDIR)
export CCACHE_NOHASHDIR = 1

# Configures the CMake preset $(1) and builds the targets $(2).
build_targets = cmake --preset $(1) --log-level=WARNING && \
	cmake --build build/$(1) --parallel $(JOBS) --target $(2)

.PHONY: bench build run test lint package releases docs clean
.PHONY: build-sanitizers test-sanitizers test-mutations test-mutation-sample check-models
.PHONY: test-deployment test-kafka build-tests build-packages test-packages
.PHONY: test-unit test-process test-unit-sanitized test-fuzzers test-process-sanitized
.NOTPARALLEL:

build: build-packages
	$(call build_targets,release,vrlog vrlog-bench)

run: build
	@PYTHONPATH=tests $(PYTHON) scripts/run_demo.py

build-tests: test-packages build/tools/promtool
	$(call build_targets,release,all vrlog-defective)
	$(PYTHON) scripts/build_releases.py $(JOBS) 1.5.0 1.6.0 --patches tests/harness/releases/patches
	PYTHONPATH=tests $(PYTHON) -m harness.current_librdkafka

test: test-unit test-process

test-unit: build-tests
	ctest --test-dir build/release --parallel $(JOBS) --output-on-failure

test-process: build-tests
	$(AS_ROOT) $(PYTHON) -m pytest --numprocesses $(TEST_JOBS)

# The Helm chart and the Grafana dashboard. Without an installed Helm, it needs micromamba.
test-deployment: test-packages build build/helm/helm build/prometheus/prometheus
	$(AS_ROOT) $(PYTHON) -m pytest --numprocesses $(TEST_JOBS) tests/deployment

# The consumer, Streams, Connect and MirrorMaker 2 of Kafka 4 in KAFKA_HOME. It needs a JDK.
test-kafka: test-packages build
	$(if $(KAFKA_HOME),,$(error set KAFKA_HOME to the directory of a Kafka 4 distribution))
	KAFKA_HOME=$(abspath $(KAFKA_HOME)) $(PYTHON) -m pytest --numprocesses 3 tests/kafka

build-sanitizers: test-packages
	$(call build_targets,asan,all)
	$(call build_targets,tsan,vrlog)

# Unit tests, simulation and fuzzing under ASan and UBSan, and real clusters under ASan and TSan.
test-sanitizers: test-unit-sanitized test-fuzzers test-process-sanitized

test-unit-sanitized: build-sanitizers
	ctest --test-dir build/asan --parallel $(JOBS) --output-on-failure

test-fuzzers: build-sanitizers
	scripts/run_fuzzers.sh $(JOBS) $(FUZZ_SECONDS)

test-process-sanitized: build build-sanitizers
	VRLOG_PRESET=asan $(AS_ROOT) $(PYTHON) -m pytest --numprocesses $(TEST_JOBS) -m sanitizer
	VRLOG_PRESET=tsan $(AS_ROOT) $(PYTHON) -m pytest --numprocesses $(TEST_JOBS) -m sanitizer

test-mutations: test-packages
	tests/mutation/run_mutations.sh $(JOBS)

test-mutation-sample: test-packages
	MAX_SEEDS=4000 tests/mutation/run_mutations.sh $(JOBS) $(MUTATION_SAMPLE:%=tests/mutation/%.patch)

check-models: test-packages
	$(PYTHON) spec/check_models.py

# Its own CMake directory lets it run during a build.
lint: test-packages
	cmake --preset release -B build/lint --log-level=WARNING
	scripts/lint.sh $(JOBS)

# For example: make bench BENCH_ARGS="--cases latency idle --repeats 1"
bench: build-packages
	$(call build_targets,release,vrlog vrlog-bench vrlog-bench-rdkafka)
	@scripts/install_packages.sh scripts/packages-bench.txt
	PYTHONPATH=bench:tests $(PYTHON) -m suite $(BENCH_ARGS)

package: build-packages
	$(call build_targets,release,vrlog vrlog-bench vrlog_man vrlog_completion)
	packaging/build_package.sh build/release build/package

releases: build-packages
	$(PYTHON) scripts/build_releases.py $(JOBS)

# Regenerates the table at the end of docs/reference/configuration.md.
docs: build
	sed -i '/^| Setting |/,$$d' docs/reference/configuration.md
	build/release/vrlog generate settings >>docs/reference/configuration.md

build/tools/promtool build/prometheus/prometheus:
	scripts/fetch_prometheus.sh $@

build/helm/helm:
	scripts/fetch_helm.sh $@

clean:
	rm -rf build

build-packages:
	@scripts/install_packages.sh scripts/packages-build.txt

test-packages:
	@scripts/install_packages.sh scripts/packages-build.txt scripts/packages-test.txt
