"""Synthetic plasma turbulence, and a surrogate that learns it while it runs.

    headrace run runs/turbulence --ranks 4 --trainers 2 --stagers 2 \\
        --simulation "python -m headrace.examples.turbulence.simulate --wait-for-trainers 2" \\
        --training "python -m headrace.examples.turbulence.train"

Read simulate.py and train.py first: they hold every line that mentions Headrace. plasma.py stands in
for a physics code, surrogate.py is the model, and evaluate.py scores and draws the result.
"""
