#include "answers.h"

#include <string.h>

#include "common.h"
#include "domain.h"
#include "spanning.h"

Answer *hr_answer_at(Answers *answers, int64_t step) {
    for (Answer *answer = answers->list; answer < answers->list + answers->count; answer++)
        if (answer->step == step) return answer;
    return NULL;
}

void hr_remember(Answers *answers, Answer answer) {
    Answer *old = hr_answer_at(answers, answer.step);
    if (!old && answers->count == REMEMBERED) old = answers->list;
    if (old) memmove(old, old + 1, (size_t)(answers->list + --answers->count - old) * sizeof *old);
    answers->list[answers->count++] = answer;
}

static bool is_within(int64_t step, int64_t after, const headrace_declaration *declared) {
    return after && step >= after && (step - after) / declared->target_after < MAX(1, declared->targets);
}

Answer hr_answer(Answers *answers, int64_t step, const headrace_declaration *declared, double share, double draw) {
    Answer answer = {.step = step, .is_fixed = true, .keep_share = share, .gate = 1};
    double odds = 0, most = MIN(1, share * (double)MAX(1, declared->max_weight));
    if (hr_has_domain(declared)) odds = (float)MIN(1, MARGIN * hr_gate(declared, share));
    else if (most > 0) odds = answer.gate = hr_root(most, 2);
    answer.is_yes = answer.passes = draw < odds;
    if (declared->target_after) {
        int64_t *passed_after = &answers->passed_after[step % declared->target_after % PHASES];
        answer.is_yes |= is_within(step, *passed_after, declared) || is_within(step, answers->unasked_after, declared);
        if (answer.passes) *passed_after = MIN(INT64_MAX - 1, step) + 1;
    }
    return answer;
}
