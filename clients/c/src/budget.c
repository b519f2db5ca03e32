#include "budget.h"

#define PUT_S 3e-6       /* about what a put takes that copies nothing */
#define LEAST_PART 0.125 /* of the deadline goes to copying, however many puts are expected */
enum { MANY_UNEXPECTED = 2048, MEASURED_PUTS = 32 };

void hr_next_budget(Budget *budget) {
    double put_s = budget->brief_puts >= MEASURED_PUTS ? budget->brief_s / (double)budget->brief_puts : budget->put_s;
    *budget = (Budget){.number = budget->number + 1, .deadline_s = budget->deadline_s, .put_s = put_s};
}

double hr_spare_s(const Budget *budget) {
    double to_come = (double)(budget->expected_puts - budget->puts);
    double left_s = budget->deadline_s - budget->spent_s;
    if (to_come < 0) return left_s - MIN(1, -to_come / MANY_UNEXPECTED) * budget->deadline_s / 2;
    double least_s = LEAST_PART * budget->deadline_s - budget->spent_s + budget->brief_s;
    return MAX(left_s - to_come * (budget->put_s ? budget->put_s : PUT_S), least_s);
}
