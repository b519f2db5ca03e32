# Followers got weights that had overflowed

**How it showed.** Only a snapshot was checked. So until the next checkpoint was due, followers and `export --follow` were given NaNs.

**Who found it.** The project's own developers.

**Fix.** A copy for followers is checked too, and refused. They keep the last finite weights until the run goes back.
The replica could have given its version up at once, which would restore the run sooner. It does not, since a follower would then change what is trained.

**Cost.** One more read of the trained weights for each copy, of which there are at most four a second. It was not timed.

**Test.** `test_a_follower_gets_none_of_them_and_goes_on_after_the_restore`.
