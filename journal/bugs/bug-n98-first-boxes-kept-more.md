# N98: boxes were kept unevenly by their place in the step

**How it showed.** A rank that was short of time and room kept its first boxes half as often again as its last.

**Who found it.** The project's own documents.

**Cause.** Room was granted to puts that had no turn for time. And a put's allowance held back more than the plan had, which on a counted clock cost the *first* third of the boxes: 0.24 against 0.29.

**Fix.** A put with no turn gets no room. The plan holds back all that the puts will, and the margin is counted once. The thirds are now 0.34, 0.35 and 0.35.

**A wrong guess.** That did not end it: on a busy machine the ninths still went from 0.21 to 0.05. A trace showed a put's time varying twofold from step to step, and each slow step losing its end. So after such a step, the next ones plan with 0.6 of their time, and win it back by a hundredth a step.

**Cost.** On such a machine a crowded rank keeps fewer boxes.

**Test.** `test_a_pace_that_varies_does_not_cost_the_last_boxes`, and `test_when_time_is_short_the_first_boxes_are_kept_as_often_as_the_last`, which had passed by its seed.
