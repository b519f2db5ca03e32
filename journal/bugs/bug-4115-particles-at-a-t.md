# The plugin gave particles to a neighbour's edge (4115)

**Found by** independent review and testing.

**How it showed.** Where nodal blocks met in a T, a tile had 56 of its 64 particles.

**Cause.** A cell went to the last block that had its node, which is right only on a regular grid of blocks.

**Fix.** It goes to the block in which its node is on the fewest far edges.

**Test.** `test_a_cell_s_particles_go_with_the_block_in_which_it_begins`.

**Cost.** A particle in a block's last cell is compared with all nearby blocks. That was not timed.
