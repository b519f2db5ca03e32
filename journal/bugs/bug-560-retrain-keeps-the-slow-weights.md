# Bug 560: after a retrain from weights alone, a Lookahead pulled the model back to untrained ones

**How it showed.** With `pytorch_optimizer.Lookahead`, a retrain from a file of weights, or from Adam's checkpoint, was 0.32 off plain PyTorch's weights after 12 steps. Nothing was said.

**Who found it.** A tester who did not write the code.

**Cause.** The optimizer copies the weights as it is made, and a retrain loads its own later.

**Fix.** That is refused if the optimizer's state has a copy of a weight that the load would change. Loading into those copies too was rejected, since the copy of a weight of zeros looks like a moment.

**Test.** `tests/trainer/test_sources.py`.
