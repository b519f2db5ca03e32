"""Programs that use Headrace through its public API alone. They ship with it, for `headrace demo`."""
