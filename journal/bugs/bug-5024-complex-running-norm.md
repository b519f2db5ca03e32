# Bug 5024: `RunningNorm` scaled a complex field by its real part

**How it showed.** The output had a mean of 500j and a deviation of 100.

**Who found it.** Independent testing.

**Cause.** The cast to float64 dropped the imaginary part, with one warning from PyTorch.

**Fix.** It refuses a complex input, and says to give the two parts as channels. No document said that it took one.

**What else was considered.** Complex statistics would change the layer's buffers, and so every stored checkpoint that has one. A complex field also has no extremes.

**Cost.** None.

**Test.** `test_running_norm_refuses_a_complex_field`.
