"""The dictionary that is kept in many small ones."""

from random import Random

import pytest

from headrace.core.sharded import SHARDS, ShardedDict


def test_it_answers_as_a_plain_one_does():
    random, sharded, plain = Random(0), ShardedDict(), {}
    for value in range(3000):
        key = 64 * random.randrange(500)
        assert (key in sharded, sharded.get(key)) == (key in plain, plain.get(key))
        if key in plain and value % 2:
            assert sharded[key] == sharded.pop(key) == plain.pop(key)
            with pytest.raises(KeyError):
                sharded.pop(key)
        else:
            sharded[key] = plain[key] = value


@pytest.mark.parametrize("apart", [1, 64, 224, 4096])
def test_evenly_spaced_addresses_fill_no_shard_more_than_another(apart):
    sharded = ShardedDict()
    sharded.update((apart * number, number) for number in range(10 * SHARDS))
    assert {len(shard) for shard in sharded._shards} == {10}
