# The ways in, without guesses
