"""The `headrace` command and its launcher."""
