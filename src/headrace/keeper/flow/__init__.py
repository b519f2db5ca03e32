"""The leader's control of the samples' flow: how many are kept, for how long, and where they go."""
