"""Holds the claims of a run to the records of its clients. The ids of promises are those of promises.md."""
