"""The halves of a transfer that several roles share: files, snapshots, weights and the relay tree."""
