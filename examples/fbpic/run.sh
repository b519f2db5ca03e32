#!/bin/sh
# Usage: run.sh RUN_DIR [options of `headrace run`, which override those below]
set -eu
here=$(dirname "$0") run=${1:?give a run directory} seed=${SEED:-0}
shift
export FBPIC_DISABLE_THREADING=1  # the box is small, and fbpic compiles twice as fast without threads
headrace run "$run" \
    --simulation "python '$here/simulate.py' --seed $seed" --ranks 2 \
    --training "python '$here/train.py' --seed $seed" --trainers 2 --stagers 2 "$@"
headrace audit "$run"
headrace export "$run"
python "$here/evaluate.py" "$run/model.pt"
