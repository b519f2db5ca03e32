"""The leader, relays and keepers under the control traffic of thousands of nodes."""
