"""What the user's loop calls: `Trainer`, `Loader`, and what happens between one batch and the next."""
