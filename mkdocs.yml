# `make docs` builds the site into build/site, and `.venv/bin/mkdocs serve` shows it while you write.
site_name: Headrace
site_description: Stream a running simulation into data-parallel training
site_dir: build/site
use_directory_urls: false  # so that the built site can be read from disk, with no server

nav:
  - Home: index.md
  - Tutorial: tutorial.md
  - Guides:
      - From the simulation:
          - Python: guides/python.md
          - Whole fields: guides/whole-fields.md
          - Parameters, particles, rare events: guides/rich-puts.md
          - C, C++ and Fortran: guides/c-and-fortran.md
          - ADIOS2 and openPMD: guides/adios2-and-openpmd.md
          - Ensembles: guides/ensembles.md
          - Rehearsing from files: guides/rehearsing.md
      - Training:
          - Lightning and Accelerate: guides/frameworks.md
          - Metrics, schedules, resuming: guides/habits.md
          - Held-out error: guides/evaluation.md
          - Using a model while it learns: guides/following.md
          - GPUs: guides/gpus.md
          - One model on several GPUs: guides/teams.md
          - Several models on one stream: guides/several-models.md
      - Running:
          - Sizing a run: guides/sizing.md
          - Slurm: guides/slurm.md
          - Separate machines: guides/machines.md
          - Runs of several jobs: guides/long-runs.md
          - Watching a run: watching.md
          - When training goes wrong: guides/recovery.md
          - Forgetting bad steps: guides/forgetting.md
          - Ending, and the results: guides/results.md
          - Troubleshooting: troubleshooting.md
      - Examples with real physics: guides/examples.md
  - Concepts:
      - How it works: concepts.md
      - What else it does: features.md
      - Guarantees: guarantees.md
      - Performance: performance.md
      - Alternatives: comparison.md
  - Reference:
      - Python API: api.md
      - Rules for the simulation: reference/simulation.md
      - Rules for the training loop: reference/training.md
      - Commands: reference/commands.md
      - Settings: configuration.md
      - Status, for programs: reference/status.md
      - The ledger: ledger.md
      - The guarantees in full: reference/guarantees.md
      - Limits: reference/limits.md
      - Changelog: CHANGELOG.md
  - Internals:
      - Architecture: architecture.md
      - Protocol: protocol.md
      - The ring's layout: ring.md
      - Contributing: CONTRIBUTING.md
      - Journal: journal/README.md

exclude_docs: |
  /hooks.py
  __pycache__/
not_in_nav: |
  /*/
  !/guides/
  !/reference/

validation:  # under --strict, each of these fails the build
  omitted_files: warn
  absolute_links: warn
  unrecognized_links: warn
  anchors: warn

hooks: [docs/hooks.py]
watch: [README.md, journal, src]

theme:
  name: material
  font: false
  features: [navigation.tabs, navigation.sections, navigation.footer, toc.integrate, content.code.copy]

extra_css: [site.css]

plugins:
  - search
  - mkdocstrings:
      handlers:
        python:
          paths: [src]
          options:
            heading_level: 3
            show_root_heading: true
            show_root_full_path: false
            show_source: false
            show_bases: false
            docstring_section_style: list
            members_order: source
            merge_init_into_class: true
            separate_signature: true
            line_length: 90

markdown_extensions:
  - tables
  - md_in_html
  - mdx_truly_sane_lists  # lists nest by two spaces, as on GitHub
  - pymdownx.highlight
  - pymdownx.superfences:
      custom_fences:  # the browser fetches Mermaid to draw these; offline, it shows their source
        - {name: mermaid, class: mermaid, format: !!python/name:pymdownx.superfences.fence_code_format ""}
  - toc:
      permalink: true
      slugify: !!python/object/apply:pymdownx.slugs.slugify {kwds: {case: lower}}  # GitHub's anchors
