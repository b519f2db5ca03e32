"""The process on a simulation node that drains its ranks' rings, cuts blocks and sends them to stagers."""
