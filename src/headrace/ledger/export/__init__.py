"""The ledger as Parquet tables, for pandas or DuckDB. docs/ledger.md has the columns, and queries."""
