"""An ADIOS2 program whose particles come, go and move between its blocks. It rewinds once."""

import sys

import numpy as np

STEPS = [0, 1, 2, 3, 2, 3, 4, 6, 7]


def blocks_at(output, rank):
    """The ids in each block, of which there are ever other numbers, and some are empty."""
    random = np.random.default_rng([output, rank])
    ids = (1 << 40) + random.permutation(60)[:50].astype("u8")
    return np.split(ids, np.sort(random.choice([0, 7, 20, 21, 50], random.integers(0, 5))))


def x_of(ids, output):
    return (ids % 64 + 100 * output).astype("f4")


def main(xml, rank, is_global):
    import adios2

    adios = adios2.Adios(xml)
    with adios2.Stream(adios.declare_io("output"), "output.bp", "w") as stream:
        for (output, step), _ in zip(enumerate(STEPS), sys.stdin, strict=False):
            stream.begin_step()
            start = 50 * rank
            for ids in blocks_at(output, rank):
                place = ([100], [start]) if is_global else ([], [])
                stream.write("id", ids, *place, [len(ids)])
                stream.write("x", x_of(ids, output), *place, [len(ids)])
                start += len(ids)
            stream.write("cycle", step)
            stream.end_step()
            print(step, flush=True)


if __name__ == "__main__":
    main(sys.argv[1], int(sys.argv[2]), is_global=sys.argv[2] == "1")
