# Each target first installs what it needs, on Debian or Ubuntu: see scripts/install-tools.

TARGET := $(abspath $(or $(CARGO_TARGET_DIR),target))
export PATH := $(PATH):$(TARGET)/tools/bin
OUTSIDE_CI := cargo build --workspace --all-targets && cargo nextest run --workspace --run-ignored only --test-threads 6 -E

.PHONY: build demo test gate quick check check-libvirt check-more scoreboard scoreboard-update reference lint bench deny deb guest earlier-releases

# Leaves blockpool and blockpool-lab in target/release.
build:
	@scripts/install-tools build
	cargo build --release -p blockpool -p blockpool-lab

# A boot storm on the bare array and through blockpool, side by side.
demo: build
	$(TARGET)/release/blockpool-lab demo

test:
	@scripts/install-tools test
	scripts/run-tests

# What a merge must pass, in ten minutes. TOPICS='stored upkeep' adds those folders of crates/lab/tests/regressions.
gate:
	@scripts/install-tools lint
	@scripts/install-tools test
	scripts/gate $(TOPICS)

# For work in progress: the tests that .config/nextest.toml calls quick.
quick:
	@scripts/install-tools test
	cargo build --workspace --all-targets
	cargo nextest run --workspace --profile quick

# A verdict for each promise of docs/promises.md, from what guests got while nodes failed: see check/README.md. Needs root.
SEED ?= 1
check: build
	@scripts/install-tools test
	BLOCKPOOL_BIN=$(TARGET)/release check/run --seed $(SEED)

# $(call build-earlier,NAME,COMMIT,PACKAGES) puts an earlier release's programs into $(TARGET)/NAME/target/release, and its package into $(TARGET)/NAME.
define build-earlier
mkdir -p $(TARGET)/$(1) && git archive $(2) | tar -x -C $(TARGET)/$(1)
cd $(TARGET)/$(1) && cargo build --release --target-dir target $(3) && packaging/build-deb target/release/blockpool .
endef

# Some of the scripts that CI leaves out upgrade a site of an earlier release.
check-libvirt check-more: export BLOCKPOOL_OLD = $(TARGET)/0.2.0/target/release
check-libvirt check-more: export BLOCKPOOL_PREVIEW = $(TARGET)/preview/target/release
earlier-releases:
	$(call build-earlier,0.1.0,5d7203d,-p blockpool)
	$(call build-earlier,0.2.0,d766f73,-p blockpool)
	$(call build-earlier,preview,f518cb3a,-p blockpool -p blockpool-lab)
	$(call build-earlier,0.3.0,413b4366,-p blockpool)
	scripts/build-releases 0.3.0

# Migrations, saves and restores under real libvirt and QEMU: see docs/libvirt.md. Needs root.
check-libvirt: build guest earlier-releases
	BLOCKPOOL_BIN=$(TARGET)/release check/libvirt/run
	$(OUTSIDE_CI) 'binary(scripts) & test(libvirt::)'

# The other scripts that CI leaves out. Needs root.
check-more: guest earlier-releases
	$(OUTSIDE_CI) 'binary(scripts) - test(libvirt::)'

# Plays the lab's loads in virtual time, and fails if a figure is far from the one in docs/scoreboard.md.
scoreboard:
	@scripts/install-tools build
	scripts/storm-model scoreboard

scoreboard-update:
	@scripts/install-tools build
	scripts/storm-model scoreboard --update

# Writes docs/commands.md and the other pages of the reference.
reference:
	@scripts/install-tools test
	cargo build --workspace --all-targets
	WRITE_REFERENCE=1 cargo nextest run --workspace -E 'test(/^reference::/)'

# Cargo locks a target folder, so these have their own and can run beside a build.
lint:
	@scripts/install-tools lint
	cargo fmt --all --check
	scripts/check-imports crates/*
	scripts/lint-scripts
	cargo clippy --target-dir $(TARGET)/lint --workspace --all-targets -- -D warnings
	RUSTDOCFLAGS='-D warnings' cargo doc --target-dir $(TARGET)/lint --workspace --lib --no-deps --document-private-items

# The microbenchmarks. docs/lab.md has the large ones.
bench:
	@scripts/install-tools build
	cargo bench --workspace --bench '*'
	cargo build --workspace --all-targets && cargo nextest run --workspace --run-ignored only --no-capture membership_costs

# The dependencies' licences, sources and advisories. The last needs the internet: leave it out with CHECKS='licenses bans sources'.
deny:
	@cargo deny --version >/dev/null 2>&1 || cargo install --locked cargo-deny
	cargo deny check $(CHECKS)

# Leaves the package in target/debian.
deb: build
	packaging/build-deb $(TARGET)/release/blockpool $(TARGET)/debian

# The Linux guests that the tests boot under QEMU: a small VM, and a machine with an NFS server.
guest:
	@scripts/install-tools test
	@[ $(TARGET)/guest/disk.raw -nt scripts/build-guest ] || scripts/build-guest small $(TARGET)/guest
	@[ $(TARGET)/nfs-guest/tools -nt scripts/build-guest ] || scripts/build-guest nfs $(TARGET)/nfs-guest
