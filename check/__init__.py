"""The check from outside: runs Headrace under faults, and holds what it claims to what its clients saw.

`cluster` runs the processes, `clients` are the user's scripts, `faults` strike them, and `judge` reads the
records afterwards. Only the public API and commands are used. README.md says how to run it.
"""
