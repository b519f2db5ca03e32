/* What a rank has answered to headrace_wants. producer/answers.py says how it decides, and has these names. */
#pragma once
#include "headrace.h"

enum { MOST_AHEAD = 16, REMEMBERED = MOST_AHEAD + 1, PHASES = 64 };

typedef struct {
    int64_t step;
    bool is_yes, passes;
    bool is_fixed; /* not before the kind's first put, when its declaration may yet change */
    double keep_share, gate;
    int64_t incarnation; /* the rank's as it was asked, and then that of its puts */
    bool is_used;        /* by a put */
} Answer;

typedef struct {
    int count;
    Answer list[REMEMBERED]; /* the oldest first */
    int64_t unasked_after;   /* each of these is a step plus 1, or 0 for none */
    int64_t passed_after[PHASES];
} Answers;

/* NULL if none is remembered. */
Answer *hr_answer_at(Answers *answers, int64_t step);
void hr_remember(Answers *answers, Answer answer);

/* `draw` is from 0 to 1. */
Answer hr_answer(Answers *answers, int64_t step, const headrace_declaration *declared, double share, double draw);
