PYTHON ?= python3
BIN := .venv/bin
export PATH := $(CURDIR)/$(BIN):$(CURDIR)/.tools/bin:$(PATH)

# nproc respects CPU affinity. A test may keep several processes busy, so there is one pytest worker per two cores.
# Scenario tests are scored on latency, so each cluster is pinned to five cores of its own.
CORE_COUNT := $(shell nproc)
TEST_WORKERS ?= $(shell $(PYTHON) -c "print(min(16, max(2, $(CORE_COUNT) // 2)))")
SCENARIO_WORKERS ?= $(shell $(PYTHON) -c "print(max(1, $(CORE_COUNT) // 5))")
# These scenario tests assert no latency, so they share the machine as the unit tests do.
UNTIMED_SCENARIOS := tests/store tests/controller/test_interleavings.py \
	$(addprefix tests/end_to_end/,test_static_hosts.py test_live_changes.py test_usage_under_faults.py)
SCENARIO_OPTIONS := -m "scenario and not external" --timeout 900

.PHONY: demo test test-scenarios test-untimed-scenarios test-timed-scenarios test-external lint lock etcd

demo: .venv/runtime-installed
	$(BIN)/spotmesh demo

test: .venv/dev-installed etcd
	$(BIN)/pytest -n $(TEST_WORKERS) --dist worksteal -m "not scenario and not external"

# One after the other, even with make -j: the store tests saturate the disk.
test-scenarios:
	$(MAKE) test-untimed-scenarios
	$(MAKE) test-timed-scenarios

# loadgroup assigns the tests one at a time, in their order.
test-untimed-scenarios: .venv/dev-installed etcd
	$(BIN)/pytest -n $(TEST_WORKERS) --dist loadgroup $(SCENARIO_OPTIONS) $(UNTIMED_SCENARIOS)

test-timed-scenarios: .venv/dev-installed etcd
	$(BIN)/pytest -n $(SCENARIO_WORKERS) --dist loadgroup --pin-workers $(SCENARIO_OPTIONS) \
		$(addprefix --ignore=,$(UNTIMED_SCENARIOS))

test-external: .venv/dev-installed etcd
	$(BIN)/pytest -n $(SCENARIO_WORKERS) --dist worksteal -m external

lint: .venv/dev-installed
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy --strict
	$(BIN)/lint-imports

lock:
	uv pip compile --quiet --all-extras --universal --python-version 3.11 --no-header --no-annotate \
		--output-file requirements.lock pyproject.toml

etcd: .tools/etcd-fetched

# Where the download fails, the tests use the etcd on PATH.
.tools/etcd-fetched: scripts/fetch-etcd.sh
	etcd --version 2>/dev/null | grep 'etcd Version: 3\.5\.' || scripts/fetch-etcd.sh .tools/bin || etcd --version
	mkdir -p .tools && touch $@

$(BIN)/pip:
	$(PYTHON) -m venv .venv

.venv/runtime-installed: pyproject.toml requirements.lock | $(BIN)/pip
	$(BIN)/pip install --quiet --constraint requirements.lock --editable .
	touch $@

.venv/dev-installed: pyproject.toml requirements.lock | $(BIN)/pip
	$(BIN)/pip install --quiet --constraint requirements.lock --editable '.[dev,ec2]'
	touch $@
