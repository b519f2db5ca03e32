PYTHON ?= python3
BIN := .venv/bin
SOURCES := pyproject.toml constraints.txt $(wildcard src/headrace/core/native/*.c)
ETCD := $(BIN)/python -m headrace.keeper.etcd.binary > /dev/null

# Many tests start some twenty processes, so one worker for every three cores is plenty.
WORKERS ?= $(shell n=$$(( $$(nproc) / 3 )); echo $$(( n < 1 ? 1 : n > 10 ? 10 : n )))

# These start no run and wait for no clock, so each core can take one. They are dealt singly, the longest first.
PURE := $(addprefix tests/,simulator model protocol trainer stager ledger core storage keeper histories)
QUICK := $(filter-out tests/simulator tests/model,$(PURE)) $(addprefix tests/,packaging transport windows)
ON_EVERY_CORE := OMP_NUM_THREADS=2 $(BIN)/pytest -n $(shell nproc) --maxschedchunk 1

# Names the slowest tests, and keeps every test's time in build/durations.
TIMED = --durations=15 --junitxml=build/durations/$@.xml

.PHONY: setup lint quick test pure processes known demo docs

setup: .venv/.installed
	@$(ETCD)

lint: setup
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy

quick: lint
	$(ON_EVERY_CORE) -m 'not long' $(QUICK)
	$(BIN)/python -m tests.simulator --seeds 0:8 --jobs $(shell nproc)

test: setup
	@$(MAKE) --no-print-directory --jobs --output-sync lint docs pure
	@$(MAKE) --no-print-directory processes

pure: setup
	$(ON_EVERY_CORE) $(TIMED) $(PURE)

# Idle workers steal, or one would end with all of tests/slurm.
processes: setup
	$(BIN)/pytest -n $(WORKERS) --dist worksteal $(TIMED) $(addprefix --ignore=,$(PURE) tests/known)

# The open bugs' scripts. They pass whether or not their bug shows, so they are no part of `test`.
known: setup
	$(BIN)/pytest -n $(WORKERS) --maxschedchunk 1 -rfsX tests/known

demo: .venv/.installed-demo
	@$(ETCD)
	@$(BIN)/headrace demo

docs: .venv/.installed
	NO_MKDOCS_2_WARNING=1 $(BIN)/mkdocs build --strict

# Installs these extras, and prints pip's own words only if it fails.
define install
	@test -x $(BIN)/pip || $(PYTHON) -m venv .venv
	@echo "Installing $(2) in .venv, which takes a few minutes. The log is .venv/install.log."
	@$(BIN)/pip install -c constraints.txt -e '.[$(1)]' > .venv/install.log 2>&1 || { tail -n 30 .venv/install.log; exit 1; }
endef

.venv/.installed-demo: $(SOURCES)
	$(call install,demo,Headrace with PyTorch and Matplotlib)
	@touch $@

.venv/.installed: $(SOURCES)
	$(call install,dev,Headrace with all that its tests and examples need)
	@touch $@ .venv/.installed-demo
