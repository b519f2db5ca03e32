#!/bin/sh
# Usage: run.sh RUN_DIR [options of `headrace run`, which override those below]
set -eu
here=$(dirname "$0") run=${1:?give a run directory} seed=${SEED:-0}
shift
headrace run "$run" \
    --simulation "mpirun -n 4 --oversubscribe --bind-to none python '$here/simulate.py' --seed $seed" \
    --mpi --ranks 4 \
    --training "python '$here/train.py' --seed $seed" --trainers 2 --stagers 2 "$@"
headrace audit "$run"
headrace export "$run"
OMP_NUM_THREADS=1 python "$here/evaluate.py" "$run/model.pt"
