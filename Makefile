PYTHON ?= python3
BIN := .venv/bin
export PATH := $(CURDIR)/$(BIN):$(CURDIR)/.tools/bin:$(PATH)

# Cluster tests keep several processes busy each, so there is one pytest worker per two cores.
TEST_WORKERS ?= $(shell $(PYTHON) -c "import os; print(min(12, max(2, os.cpu_count() // 2)))")
SCENARIO_WORKERS ?= $(shell $(PYTHON) -c "import os; print(max(1, os.cpu_count() // 8))")

.PHONY: demo test test-scenarios test-external lint lock etcd

demo: .venv/runtime-installed
	$(BIN)/spotmesh demo

test: .venv/dev-installed etcd
	$(BIN)/pytest -n $(TEST_WORKERS) --dist worksteal -m "not scenario and not external"

test-scenarios: .venv/dev-installed etcd
	$(BIN)/pytest -n $(SCENARIO_WORKERS) --dist worksteal -m "scenario and not external" --timeout 900

test-external: .venv/dev-installed etcd
	$(BIN)/pytest -m external

lint: .venv/dev-installed
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy --strict
	$(BIN)/lint-imports

lock:
	uv pip compile --quiet --all-extras --universal --python-version 3.11 --no-header --no-annotate \
		--output-file requirements.lock pyproject.toml

etcd:
	@command -v etcd >/dev/null || scripts/fetch-etcd.sh .tools/bin

$(BIN)/pip:
	$(PYTHON) -m venv .venv

.venv/runtime-installed: pyproject.toml requirements.lock | $(BIN)/pip
	$(BIN)/pip install --quiet --constraint requirements.lock --editable .
	touch $@

.venv/dev-installed: pyproject.toml requirements.lock | $(BIN)/pip
	$(BIN)/pip install --quiet --constraint requirements.lock --editable '.[dev,ec2]'
	touch $@
